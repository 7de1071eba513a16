# forks-2: a restored region beside a wiped voter forked the log

**Found by** a model tester of forks and notaries.

**How it showed.** Voters a and b saved a payment while c was off. Then a and its notary were restored, b was wiped, and the three went on without it.

**Cause.** An unattended start needed only two disks that were vouched for. One had gone back with its notary, and the other had been away.

**Fix.** It needs all three.

**Test.** `TestARestoredRegionBesideAVoterThatIsNotVouchedForWaits` in `internal/testing/sim`.

**Cost.** A reboot of another voter takes `tally resume` while one that has lost data, or whose notary is new or reset, is yet to be readmitted. The operators of the simulator and of the checker now resume in just that case.
