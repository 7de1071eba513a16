# outside-6: `tally resume` called running learners silent, and advised `--no-witnesses`

**Found by** a model tester, who checked the promises from outside.

**How it showed.** After a power cut in an upgrade it said "0 of 5 learners answered" of five that ran.

**Cause.** As for [known-3](known-3.md).

**Fix.** It names the learners of an earlier build, and says that they can only object. It first advised upgrading them, which led to [witness-5](witness-5.md).

**Test.** `TestALearnerOfTheSecondReleaseCanOnlyVeto` in `internal/ops/operator`.

**Cost.** None.
