# refused-6: a refused resume blamed a witness that had answered

**Found by** a model that read the tests which fail now and then.

**How it showed.** `tally resume` ran out of time, and reported a witness as silent that had answered each whole roll call.

**Cause.** The attempt that `--timeout` cut short overwrote the findings of the last whole one.

**Fix.** Such an attempt leaves them as they were.

**Test.** `TestAResumeThatRunsOutOfTimeReportsItsLastWholeRollCall` in `internal/ops/operator`.

**Cost.** None.
