# export-trigger-1: a user's trigger missed rows, and a foreign key ended the export

- **Found by** a model that added them to an export on real processes. No release has it.
- **How it showed.** In a catch-up of 36,000 entries, a trigger that kept a total for each asset deadlocked nine times, and the export took 19 s in place of 2.
  A foreign key from `postings` to `accounts` ended it with exit 1. A trigger that looked up the account's owner found none, and silently left the payment out of its table.
- **Cause.** Several transactions copy side by side, and none sees the rows of those before it until they commit.
- **Fix.** Before it writes a table that has a trigger, a transaction waits for the one before it. A foreign key is such a trigger. It asks under the table's lock, so one that is added during a catch-up counts too.
  Falling back to one connection after a deadlock would not have found the silent case, and always using one would slow every export.
- **Test.** `TestATriggerSeesAllEarlierRows` in `internal/ops/postgres`, on a real server.
