# tools-7: the backup of a node that ran with `--data` was of its old folder

**Found by** a model tester of the operator's tools.

**How it showed.** It succeeded, and lacked the newer payments.

**Cause.** Backup and restore read only `node.json`.

**Fix.** Both have `--data`. Without it they refuse a folder that is not locked while a node answers at the address. A node that starts with `--data` leaves a note in the folder of its settings,
which they and `tally successor` then refuse, also once the node has stopped. If that folder cannot be written, the node logs a warning.

**Test.** `TestAFolderThatARunningNodeHasLeftBehindIsNotBackedUp` and `TestAFolderThatAStoppedNodeHasLeftBehindIsNotTakenForItsOwn` in `internal/ops/backup`.

**Cost.** A fifth of a second for each backup of a running node. One new file, `left-for`.
