# operator-8: a witness's veto was forgotten

**Found by** a model tester, who tested the operator's tools.

**How it showed.** A learner vetoed with a certificate of a later epoch, and was then away for a moment. The next run resumed, and forked the log.

**Cause.** The roll verified certificates and threw them away. A voter records a loss only for its own epoch.

**Fix.** Every roll, a dry run too, gives the newest certificate and its handovers to the folder and to each voter, which keeps it in `keys/witness` for any other folder. It is no loss there, only a witness.

**Test.** `TestALearnerOfAnyKindThatIsAheadStopsEveryResume` in `internal/ops/operator`, its case "of a later epoch".

**Cost.** See [reports-1](reports-1.md).
