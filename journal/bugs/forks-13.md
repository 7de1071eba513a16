# forks-13: one lost notary and another voter's reboot needed a resume

**Found by** the checker, at seed 3105969180, and by a model tester of forks and notaries. It is also inventory-11, 50 and 64.

**How it showed.** The log stopped, and `tally notary replace` refused. The checker's operator had been taught to resume there.

**Cause.** The command demanded two voting peers, and an unattended start demanded a notary's word for each disk.

**Fix.** The log starts by itself, whatever one seat has lost, if the other two voters are [assured](tylers-1.md). The command goes ahead in that case. Two earlier fixes trusted the third voter's mark, and could fork.
If the voter whose notary is down still runs, the two do not wait for that notary at all. Once it has been unable to sync for 2 s, and says that it holds nothing that they lack, their permit leaves it out.
The checker's operator keeps its resume only for a rebooted voter whose notary has restarted too.

**Test.** `TestALostNotaryAndAnotherVotersPowerCut` in `internal/ops/operator`, and `TestTwoAssuredVotersStartTheLogWhateverTheThirdHasLost` in `internal/testing/sim`.
`TestTwoAssuredVotersGoOnBesideOneWhoseNotaryIsDown` there was seen to fail before, and `TestARebootedVoterIsReadmittedWhileAnothersNotaryIsDown` has it on real processes.

**Cost.** See tylers-1. What still takes a resume is part of [sheriffs-2](sheriffs-2.md). A voter that has restarted says nothing without its notary, so the log then waits for that, or for its replacement.

**The checker's seed.** Its schedule depends on timing, and it does not pass reliably. It ran three times with an operator that takes no resume for a lost notary or disk, before the fix of tylers-1. None met this bug. One recovered, and two stopped with a voter restored, or a notary reset, just before a power cut, as in [sheriffs-2](sheriffs-2.md).
With assured voters it ran three more times with that operator, and passed each time (inventory-64). Whether those runs met this bug is not known, so the tests above keep the case.
