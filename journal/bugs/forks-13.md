# forks-13: one lost notary and another voter's reboot needed a resume

**Found by** the checker, at seed 3105969180, and by a model tester of forks and notaries. It is also inventory-11, 50 and 64.

**How it showed.** The log stopped, and `tally notary replace` refused. The checker's operator had been taught to resume there.

**Cause.** The command demanded two voting peers, and an unattended start demanded a notary's word for each disk.

**Fix.** A voter whose notary is gone still has its mark, which shows that its disk has not gone back. One such voter may be the third of an unattended start, beside two that are vouched for, if one of those is proven and [has heard it all along](tylers-1.md). It signs nothing there. The command goes ahead in just that case.
Its status says so by an empty request for a swap, which the fifth release passes over. Having it claim to be vouched for was tried first, and two such voters then bore each other out.
The checker's operator keeps its resume for the cases in which the command still refuses.

**Test.** `TestALostNotaryAndAnotherVotersPowerCut` in `internal/ops/operator`, and `TestAVoterWhoseNotaryIsLostStartsTheLogOnlyOnItsMark` in `internal/testing/sim`.

**Cost.** A mark goes back with a memory snapshot. So the log can fork if that voter gives a receipt and goes back within 2 s of being heard by the third, its notary is lost, the second voter is restored with its notary, and no witness objects.
A pause that stops the third voter's clock does not count toward those 2 s.

**The checker's seed.** Its schedule depends on timing, and it does not pass reliably. It ran three times with an operator that takes no resume for a lost notary or disk, before the fix of tylers-1. None met this bug. One recovered, and two stopped with a voter restored, or a notary reset, just before a power cut, as in [sheriffs-2](sheriffs-2.md).
