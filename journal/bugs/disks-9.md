# disks-9: look-ups in a hung archive never ended, and each kept a thread

**Found by** a model tester of disks, retention and the archive.

**How it showed.** 200 look-ups that were given up left 200 threads.

**Cause.** That of [reports-13](reports-13.md).

**Fix.** The same.

**Test.** `TestAHungFolderKeepsNoCallerAndFewThreads` in `internal/storage/archive/bucket`.

**Cost.** None.
