# restore-1: a restore did not compare histories if the log was damaged, or ended before a pruned backup

**Found by** a model tester of the fixes to restore, by reading the code.

**How it showed.** Only in tests: `--overwrite` deleted the last copy of one history for a backup of another. With a log that read short, it did not look for the later entries in the archive either.

**Cause.** A damaged log's root was passed over, and the archive was checked against the backup alone. Nothing behind the damage can be verified, and it was deleted all the same.

**Fix.** The verified start of a damaged log is compared with the backup, the voters and the archive. The archive proves a pruned backup's root at the node's end. What follows damage is looked for in a listing.
A log that cannot be compared to its end is then moved to `set-aside/N/`, not deleted. The restore's note names that folder, so a second try after a crash fills the same one.

**Test.** `TestALogThatCannotBeComparedIsKeptThroughAnyCrash`, `TestABackupOfAnotherHistoryReplacesNothing`, `TestAVoterIsAskedForTheRootOfADamagedLog` and `TestWhatFollowsDamageIsFoundInTheArchiveBeforeAPrunedBackupReplacesIt` in `internal/ops/backup`.

**Cost.** Over a damaged log, a restore needs room for both, or `--risk-data-loss`, and the operator deletes the old one. More reads of the archive; not measured.
