# A camt.053 with no end failed after wrong clocks

- **Found by** a model tester, in the fix of [reports-126](camt-returns-and-periods.md). No release had it.
- **How it showed.** After the voters' clocks had been an hour ahead, `tally statement --camt` with no `--until` exited 3. The command of 02f908de wrote the statement.
- **Cause.** The statement was made to end just after the certified time, so that its period is proved. That needs an entry with a later date. None comes while dates stand still, or go by the paced time.
- **Fix.** If that end cannot be had and nothing has been read, the statement ends at an index, claims no period, and says so. The command first waits for its `--timeout`.
- **Test.** `TestACamtStatementIsWrittenWhileDatesLagTheCertifiedTime` in `internal/testing/alarms`.
