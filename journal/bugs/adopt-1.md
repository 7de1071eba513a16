# adopt-1: `tally state adopt` took a folder that the node had left

**Found by** a model fixer of storage, by reading.

**How it showed.** For a node that runs with `--data`, the command went to the old folder in its settings.

**Cause.** Unlike backup, restore and successor, it did not read `left-for`.

**Fix.** It refuses as they do.

**Test.** `TestAFolderThatAStoppedNodeHasLeftBehindIsNotTakenForItsOwn` in `internal/ops/backup`.

**Cost.** None.
