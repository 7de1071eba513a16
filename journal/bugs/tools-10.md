# tools-10: a restore took an idle log's holes for room

**Found by** a model tester of the operator's tools.

**How it showed.** It deleted the log, and then found the disk full.

**Cause.** It added up the files' lengths.

**Fix.** It counts the blocks that they hold.

**Test.** `TestHolesInTheOldLogAreNoRoomForARestore` in `internal/ops/backup`.

**Cost.** None.
