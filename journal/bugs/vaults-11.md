# vaults-11: founding on a restored backup dropped the archive's payments in silence

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** `fence` and `found` exited 0, and never mentioned the archive that the backup's log names.

**Cause.** `fence` looked only at the node's setting and at the note that a running node writes.

**Fix.** Without either, it takes the place from the log, or from the newest snapshot.

**Test.** `TestARestoredBackupNamesTheArchiveThatItsLogHas` in `internal/ops/successor`.

**Cost.** `fence` reads a thin log to its end.
