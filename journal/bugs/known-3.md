# known-3: `tally resume` could not hear learners of the second release

**Found by** a model tester, who went through the known issues.

**How it showed.** In the middle of an upgrade the voters went back to a copy. An old learner that was up and ahead counted as silent, and the log forked.

**Cause.** The roll asked only `Testify`, which that release lacks, and took any error for silence.

**Fix.** It falls back on `GetCertificate` and `GetHandovers`, and verifies them alike. One that refuses those is held to the size in its status. See [reports-1](reports-1.md).

**Test.** `TestALearnerOfTheSecondReleaseCanOnlyVeto` in `internal/ops/operator`, and the case "of the third release" of `TestALearnerOfAnyKindThatIsAheadStopsEveryResume` in `internal/ops/operator`.

**Cost.** None beyond that of reports-1.
