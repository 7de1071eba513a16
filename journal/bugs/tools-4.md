# tools-4: a restore deleted the backup that it restored from

**Found by** a model tester of the operator's tools.

**How it showed.** The backup lay under `data/snapshots`.

**Cause.** A restore deletes those folders with all that is in them.

**Fix.** A backup refuses such a place, and a restore refuses while any backup lies there.

**Test.** `TestNoBackupLiesWhereARestoreWouldDeleteIt` in `internal/ops/backup`.

**Cost.** None.
