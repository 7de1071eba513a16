# coopers-3: a refused restore by root gave a folder away

**Found by** a model tester of the fixes to what counts as a copy.

**How it showed.** `--data` named the folder above the data folder by mistake. The restore was refused, and that folder and its `log/` then belonged to the node's user.

**Cause.** The step that gives root's files to the node's user ran after any restore, whatever it had written.

**Fix.** A refused restore gives away only a folder that it has made itself, and the lock in a folder that is not root's.

**Test.** `TestARefusedRestoreGivesAwayOnlyWhatItHasMade` in `internal/ops/backup`, as root.

**Cost.** None.
