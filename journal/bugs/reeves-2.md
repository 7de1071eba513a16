# reeves-2: `restore` with a wrong `--data` deleted other folders

**Found by** a model tester, on real processes.

**How it showed.** Given the volume for the data folder, it deleted a copy in `snapshots/tuesday/`, with no `--overwrite`, "in place of 0 B".

**Cause.** It counted only the files in `log/`, `index/` and `snapshots/`, and then removed all that they held.

**Fix.** It refuses if one of them has a subfolder, or has anything while no file shows that a node has run there. No flag lifts that.

**Test.** `TestARestoreDeletesNothingThatNoNodeHasWritten` in `internal/ops/backup`.

**Cost.** None.
