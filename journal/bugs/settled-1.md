# settled-1: `tally status --wait` could exit 0 at its deadline, beside a learner that did not work

**Found by** the model that fixed [ledgerbook-1](ledgerbook-1.md), whose script then still failed in one run of three.

**How it showed.** The wait exited 0 beside a learner that raised `disk_stuck`.

**Cause.** By reading: the deadline cut the last survey short, after the voters had answered and before the learner had. It then counted as one that only dials out, and its report passed.

**Fix.** A learner that has answered during a wait must answer in the survey that ends it.

**Test.** `TestAReportDoesNotStandInForALearnerThatHasAnswered` in `internal/ops/operator` tests the new rule alone. No test provokes the race.

**Cost.** None.
