# electors-2: a reset notary refused its own enrolled voter

**Found by** a model tester of the core.

**How it showed.** All first voters had been replaced by enrolled ones. A notary lost its data and was reset, and its voter never voted again.

**Cause.** Its only note of the voters was in its data folder.

**Fix.** As in [electors-1](electors-1.md).

**Test.** `TestANotaryFollowsVotersThatHaveAllMovedThroughItsRestarts` in `internal/credentials/enrolment`, whose last restart is without that note.

**Cost.** As there.
