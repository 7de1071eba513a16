# bailiffs-1: a start erased its voter's reach

**Found by** a model tester of the fixes to starts and resumes.

**How it showed.** A voter restarted with its disk a sync ahead of its notary, and then lost that disk in a power cut. The log waited for an operator.

**Cause.** The start's request moved the record, and brought no reach.

**Fix.** It asks to leave the reach as it is, since nothing is said on that request.

**Test.** `TestAStartKeepsTheReachAndAVoterThatGivesNoneEndsIt` in `internal/notary`.

**Cost.** None.
