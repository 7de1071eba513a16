# disks-2: turning retention on freed nothing on full disks

**Found by** a model tester of disks, retention and the archive.

**How it showed.** The archive stopped just short of the only snapshot, and the log stayed stopped.

**Cause.** A node pruned only up to a snapshot that the archive had passed, and a replay ended short of the newest agreed state.

**Fix.** A replay now ends at the newest agreed state, as in [design-1](design-1.md). A full node with no snapshot to lend prunes up to its newest. With none at all it prunes what the archive has, which it can replay from there, and writes one as soon as there is room.

**Test.** `TestARestartWithNoQuorumProvesTheNewestStateOfItsLog`, `TestAFullDiskIsFreedUpToASnapshotInTheUnfinishedPack`, `TestAFullDiskIsFreedBeforeTheFirstSnapshot` in `internal/replica`.

**Cost.** Such a node lends nothing until the log has run on to the end of that pack.
