# forks-2: a restored region beside a wiped voter forked the log

**Found by** a model tester of forks and notaries.

**How it showed.** Voters a and b saved a payment while c was off. Then a and its notary were restored, b was wiped, and the three went on without it.

**Cause.** An unattended start needed only two disks that were vouched for. One had gone back with its notary, and the other had been away.

**Fix.** It needs all three.

**Test.** `TestARestoredRegionBesideAVoterThatIsNotVouchedForWaits` in `internal/testing/sim`.

**Cost.** Some power cuts that cost data take `tally resume`: see [sheriffs-2](sheriffs-2.md).

At first that held for a power cut amid a planned change of notary too, where nothing is lost. The fix of [drills-4](drills-4.md) ended that, and no test's operator resumes there. `TestAFaultBeforeTheNextKeyIsListedNeedsNoResume` shows it.
