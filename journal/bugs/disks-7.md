# disks-7: a node that was out of inodes could not be started

**Found by** a model tester of disks, retention and the archive.

**How it showed.** Every start failed on a file of the index.

**Cause.** A replay synced the index whenever 16 MiB waited, and ended if it could not.

**Fix.** After a checkpoint, the tiles wait in memory as they did in the last run. A rebuild of the whole index still needs room.

**Test.** `TestAStartNeedsNoInodeForTheIndex` in `internal/storage/store`.

**Cost.** None.
