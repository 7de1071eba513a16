# bare-mount-1: a save that was under way wrote to a bare mount point

**Found by** a run of CI, in which `TestADiskIsKeptWhileItsNodeDoesNotSeeTheArchive` failed. The test was then changed to stop the voters first.

**How it showed.** The archive was taken away under running voters, and a part of it appeared on the node's own disk.

**Cause.** The label was checked before and after a step, and each write made every folder that it lacked.

**Fix.** Once a node has seen the label, each write to a folder demands it, and never makes the folder that holds it. So there is no moment between the check and the write. The test takes the archive from running voters again.

**Test.** `TestASaveWritesNothingToAMountPointThatHasJustBecomeBare` in `internal/storage/archive` was seen to fail without the fix.

**Cost.** One `stat` for each object.
