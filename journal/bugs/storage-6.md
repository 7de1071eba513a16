# storage-6: a busy pruned node could not be backed up or audited

**Found by** a model tester of storage, the archive, backup and audit.

**How it showed.** Each whole copy was thrown away at its last step.

**Cause.** That step needed the tile in which the log started, which retention had deleted by then.

**Fix.** A backup checks its snapshots against its own copy, and an audit takes its anchor first.

**Test.** `TestABackupNeedsNothingOfTheNodeOnceItsLogIsCopied` in `internal/ops/backup`.

**Cost.** None.
