# public-100: `tally release` passed the very disk that held the archive

**Found by** a model tester of the public interfaces.

**How it showed.** The archive was a folder on one voter's volume, and all had pruned. `tally release` let that disk go, and the pruned entries went with it.

**Cause.** Any archive that read back was "another copy". Nothing asked where it lay.

**Fix.** Each node says whether a folder archive is inside its data folder or on the same file system (`retention.Volume`), and `release` and `replace` then keep the disk. If another voter runs on that file system too, the disk cannot go in any case: the answer releases only the data folder, and says so. A node that cannot tell is kept.

**What is left.** A server or a second file system on the same device cannot be seen.

**Test.** `TestAnArchiveOnTheNodesOwnDiskIsNoOtherCopy` and `TestAnArchiveInsideTheDataFolderIsNoOtherCopy` in `internal/testing/oldcluster`.

**Cost.** A running node of an earlier release cannot be released. Stop it, and use `--config`.
