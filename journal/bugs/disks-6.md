# disks-6: a voter took over another cluster's unused folder

**Found by** a model tester of disks, retention and the archive.

**How it showed.** It erased the only copy of that cluster's first key.

**Cause.** Only `head` named a folder's cluster, and `init` writes none.

**Fix.** `init` and `successor found` leave a `cluster` file, which a start and a restore check first. A folder that an earlier release made, and in which no node has run, has none.

**Test.** `TestAFolderReservedForAnotherClusterIsLeftAlone` in `internal/storage/store`.

**Cost.** A new file, which older builds ignore.
