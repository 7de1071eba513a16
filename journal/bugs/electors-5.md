# electors-5: once all voters had moved, a restart stopped the log

**Found by** a model tester of the core.

**How it showed.** Each notary refused its voter, whose certificate had been renewed for its new host, and `tally resume` exited 3.

**Cause.** That of [sextons-1](sextons-1.md).

**Fix.** As there.

**Test.** `TestANotaryFollowsVotersThatHaveAllMovedThroughItsRestarts` in `internal/credentials/enrolment`.

**Cost.** As there.
