# tools-1: restoring a pruned backup deleted the last copy of payments

**Found by** a model tester of the operator's tools.

**How it showed.** With the archive lost, a voter that kept the whole log was restored from a learner's pruned backup.

**Cause.** A restore never compared where the two logs start.

**Fix.** It first reads the entries between from the archive, and refuses if it cannot. A voter with no archive takes no pruned backup.

**Test.** `TestAPrunedBackupReplacesOnlyWhatTheArchiveHolds` in `internal/ops/backup`.

**Cost.** Such a restore needs the archive, and the time to read those entries.
