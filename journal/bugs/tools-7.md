# tools-7: the backup of a node that ran with `--data` was of its old folder

**Found by** a model tester of the operator's tools.

**How it showed.** It succeeded, and lacked the newer payments.

**Cause.** Backup and restore read only `node.json`.

**Fix.** Both have `--data`. Without it they refuse a folder that is not locked while a node answers at the address. For a stopped node nothing can tell.

**Test.** `TestAFolderThatARunningNodeHasLeftBehindIsNotBackedUp` in `internal/ops/backup`.

**Cost.** A fifth of a second for each backup of a running node.
