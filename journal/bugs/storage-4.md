# storage-4: a forged snapshot passed `audit` and `backup --check`

**Found by** a model tester of storage, the archive, backup and audit.

**How it showed.** A false state at an index that is no checkpoint was called sound.

**Cause.** Snapshots were compared only where the replay met a checkpoint. The backup's check compared only the log's peaks.

**Fix.** An audit calls a snapshot that it has not met a fault, or a gap if it lies outside the log. A backup and its check compare the two state hashes that a snapshot names, and list one that names none.

**Test.** `TestASnapshotThatNoStateHashCoversIsNotSound` in `internal/ops/audit`.

**Cost.** A folder with a left-over snapshot outside its log is incomplete, where it was sound.
