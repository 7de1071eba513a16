# operator-9: a learner that had just copied the restored log counted as its witness

**Found by** a model tester, who tested the operator's tools.

**How it showed.** A stale or wiped learner was started, copied from the unproven voters, and "agreed from near the end of the log". The log forked.

**Cause.** Learners were counted by their present certificate.

**Fix.** At a start, and before the first block after a standstill of 1.5 s, a learner syncs its log's time to the file `held`. It is counted by that until a barrier comes back within 5 s, which no copy can bring about. Its newest certificate still vetoes. A learner of an earlier build cannot tell, so it does not count. For one that copies first and is upgraded afterwards, see [witness-5](witness-5.md). The checker had leaned on this bug: one schedule wiped all four learners just before the log stopped, and never recovered. Its operator now follows the runbook there, and adds `--no-witnesses`.

**Test.** `TestALearnerIsNoWitnessOfWhatItCopiedFromTheSuspects` in `internal/ops/operator`.

**Cost.** Two small syncs and one barrier on a learner for each start or standstill. Until enough learners are upgraded, the timer does not resume. Speed not measured.
