# tools-9: a second backup into one folder deleted the first

**Found by** a model tester of the operator's tools.

**How it showed.** The slower of two failed, and emptied the folder.

**Cause.** It looked once whether the folder was empty, and cleaned up by name.

**Fix.** A backup claims its folder with an exclusive create first.

**Test.** `TestOfTwoBackupsIntoOneFolderOneSucceedsAndStays` in `internal/ops/backup`.

**Cost.** None.
