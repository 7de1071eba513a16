# export-index-1: `CREATE INDEX` hung itself and the export

- **Found by** a model that read the export against PostgreSQL's manual. No release has it.
- **How it showed.** Seven of nine catch-ups hung with no message, and none of five with one connection.
- **Cause.** A later transaction held its tables' locks while it waited in Go for an earlier one, which was queued behind the index. The server saw no deadlock.
- **Fix.** Each transaction waits for the one before on an advisory lock. The server then sees the cycle after `deadlock_timeout`, and lets the earlier one pass the index, so nothing is rolled back.
  A `lock_timeout` also ended the hang (3 of 3), but only by starting again. Locking our own tables in order would miss those that a user's trigger writes.
- **Test.** `TestAnIndexIsMadeBetweenTwoTransactionsOfAnExport` in `internal/ops/postgres`, on a real server.
