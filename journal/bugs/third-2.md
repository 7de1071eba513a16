# third-2: after the archive had moved, a new backup did not restore a node that was down

**Found by** a model tester of the fixes to restore, resume and the archive.

**How it showed.** A learner with no `archive` setting was down while the archive moved. The restore of a new pruned backup was refused, and named the old place. Nothing was lost.

**Cause.** Since the fix of [shelves-1](shelves-1.md), the place noted in the data folder hid the one in the backup.

**Fix.** A restore tries both.

**Test.** `TestARestoreFindsTheArchiveWhereTheNodeOrTheBackupSays` in `internal/ops/backup`.

**Cost.** A second archive is read if the first fails; not measured.
