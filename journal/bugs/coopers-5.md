# coopers-5: `release` named a folder that did not have the last copy

**Found by** a model tester of the fixes to what counts as a copy.

**How it showed.** A voter passed a given-up pack with one damaged entry. `tally release` named `set-aside/1`, and passed once that was moved away. The pack's sound entries were still in the log's files, and went with the disk or the next prune.

**Cause.** A log is set aside file by file as the node prunes, and `release` took the folder for whole.

**Fix.** Until the folder has all its files, `release` names the log itself. The files that the pack shares with later entries are also copied there before the log moves on.

**Test.** `TestAFolderIsNamedAsALastCopyOnlyOnceItHasItsFiles` in `internal/ops/operator`, and `TestAPassedPackIsInItsFolderAtOnce` in `internal/retention`.

**Cost.** Room for a second copy of the shared files, until the log drops them.
