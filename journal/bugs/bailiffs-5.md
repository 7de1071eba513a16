# bailiffs-5: an idle leader's lost disk stopped the start

**Found by** a model tester of the fixes to starts and resumes.

**How it showed.** The leader of an idle log lost power 2 s after its peers, and its disk with it. The log waited for an operator.

**Cause.** Its votes for empty slots counted toward its reach.

**Fix.** Only a vote that may add entries counts.

**Test.** `TestTheLoneVotesOfAnIdleLeaderAreNoLoss` in `internal/testing/sim`.

**Cost.** If a second region has gone back too, an empty slot that only it had certified can be decided anew. No entry changes.
