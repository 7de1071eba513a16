# coopers-1: `release` passed the disk that had the archive

**Found by** a model tester of the fixes to what counts as a copy.

**How it showed.** The archive lay on a voter's disk, and every host mounted it under one path. That voter's own mount was missing after a reboot. `tally release` passed its disk, and the pruned entries went with it.

**Cause.** A folder that did not exist counted as lying on another disk.

**Fix.** A node must find the archive's label before it says where the archive is. Otherwise its disk is kept. A learner without the `archive` setting need have no access, so its data folder alone is released, and the answer says so.

**Test.** `TestADiskIsKeptWhileItsNodeDoesNotSeeTheArchive` in `internal/testing/oldcluster`.

**Cost.** No voter's disk is released while its host lacks the mount.
