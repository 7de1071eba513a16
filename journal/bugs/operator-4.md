# operator-4: `tally status --wait` passed a learner that had just died

**Found by** a model tester, who tested the operator's tools.

**How it showed.** The runbook's loop took every learner down, and no step failed.

**Cause.** A learner that did not answer stayed `reported` for 5 s on its last report.

**Fix.** Voters give each report's age, and the wait takes only one that is newer than itself. With voters of an earlier build it outwaits the 5 s.

**Test.** `TestWaitingForStatusPassesOnlyALearnerThatStillReports` in `internal/ops/operator`.

**Cost.** With learners that only dial out, the wait takes a second or more.
