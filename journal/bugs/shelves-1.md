# shelves-1: restoring an old, whole backup deleted the last copy of later payments

**Found by** a model tester of the fixes to storage, the archive and restore.

**How it showed.** One voter kept the whole log, the other two pruned, and the archive was lost. `tally restore --overwrite` of that voter's own old backup succeeded, and the payments between its end and the others' start were then on no node.

**Cause.** A restore checked only the entries before the backup's start. For those after its end it asked whether two voters vote, which says nothing of where their logs start. A learner asked nothing.

**Fix.** `Testify` now says where a voter's log starts, and a learner may call it. A restore deletes entries after the backup's end only if a voter holds them, or it has just read them from the archive. It looks for the archive where the node last used it, and only then where the backup says.

**Test.** `TestAnOldBackupDoesNotReplaceWhatOnlyTheNodeHolds` in `internal/ops/backup`.

**Cost.** One new optional field. A learner whose log goes past the backup is restored only while a voter of this build answers, or with `--risk-data-loss`.
