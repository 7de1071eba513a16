# electors-3: a restored region and two retired machines forked the log

**Found by** a model tester of changes of membership.

**How it showed.** Two regions were replaced. The third was restored from before that, and the retired machines were on. They gave a second history, also when one's notary had been reset, so that no voter knew of a loss.

**Cause.** As in [forks-2](forks-2.md). The variant shows that it is not enough to wait only for a known loss.

**Fix.** As there.

**Test.** `TestARestoredRegionBesideAVoterThatIsNotVouchedForWaits` in `internal/testing/sim`.

**Cost.** As there.
