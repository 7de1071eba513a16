# tools-2: `tally backup ""` reported success

**Found by** a model tester of the operator's tools.

**How it showed.** It wrote a store into the current folder, with a manifest that listed nothing.

**Cause.** The empty name passed for a new folder, and meant the current one.

**Fix.** Backup, check and restore refuse it.

**Test.** `TestNoBackupLiesWhereARestoreWouldDeleteIt` in `internal/ops/backup`.

**Cost.** None.
