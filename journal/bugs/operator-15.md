# operator-15: `tally resume` forked the log past a learner that can only dial out

**Found by** a model tester, who tested the operator's tools.

**How it showed.** Status showed a firewalled learner far ahead of the restored disks. The command listed it as silent, and resumed.

**Cause.** A witness was heard only by a call from the operator's machine.

**Fix.** The learner shows its certificate to the voters, and can veto or agree that way. See [reports-1](reports-1.md).

**Test.** `TestALearnerOfAnyKindThatIsAheadStopsEveryResume` in `internal/ops/operator`, its case "dials out". `TestALearnerIsNoWitnessOfWhatItCopiedFromTheSuspects` resumes on such a learner alone.

**Cost.** See [reports-1](reports-1.md).
