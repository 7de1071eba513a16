# keepers-7: a sound copy was called bad if a file might not be read

**Found by** a model tester of the operator's tools.

**How it showed.** A file of a backup belonged to root. For another user, `tally audit` and `tally backup --check` exited 6, and the second advised another backup.

**Cause.** Both took every error in reading for damage.

**Fix.** A file that the user may not read gives an error, and no verdict.

**Test.** `TestAFileThatMayNotBeReadGivesNoVerdict` in `internal/ops/audit`, and `TestABackupThatMayNotBeReadIsNotCalledDamaged` in `internal/ops/backup`.

**Cost.** An audit that finds a fault opens each file of the log once more.
