# restore-1: a restore did not compare histories if the log was damaged, or ended before a pruned backup

Partly fixed: histories that part after the damage are not told apart, since nothing there can be verified.

**Found by** a model tester of the fixes to restore, by reading the code.

**How it showed.** Only in tests: `--overwrite` deleted the last copy of one history for a backup of another. With a log that read short, it did not look for the later entries in the archive either.

**Cause.** A damaged log's root was passed over, and the archive was checked against the backup alone.

**Fix.** The verified start of a damaged log is compared with the backup, the voters and the archive. The archive proves a pruned backup's root at the node's end. What follows damage is looked for in a listing.

**Test.** `TestABackupOfAnotherHistoryReplacesNothing`, `TestAVoterIsAskedForTheRootOfADamagedLog` and `TestWhatFollowsDamageIsFoundInTheArchiveBeforeAPrunedBackupReplacesIt` in `internal/ops/backup`.

**Cost.** More reads of the archive before a damaged log is replaced. Not measured.
