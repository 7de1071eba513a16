# sextons-7: a failed read made a sound backup count as damaged

**Found by** a model tester.

**How it showed.** Reads of its log failed with ESTALE, and `tally audit` and `tally backup --check` exited 6.

**Cause.** Every error but a refused permission was taken for damage.

**Fix.** A failed system call gives no verdict (`backup.Unread`), unless the file is missing or the device cannot read it.

**Test.** `TestAReadThatTheSystemFailsIsNoDamage` in `internal/ops/backup`. Only the tester's script covers the audit.

**Cost.** None.
