# `restore` gave a false reason for another cluster's backup

**Found by** a model, by reading.

**How it showed.** It said that the folder already held a log, and advised `--overwrite`.

**Cause.** The folder was judged before the backup's manifest.

**Fix.** The manifest's cluster is compared first.

**Test.** `TestAnotherClustersBackupIsRefusedAsSuch` in `internal/ops/backup`.

**Cost.** None.
