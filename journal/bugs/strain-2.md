# strain-2: a learner hung for good when a stalled write to its index failed

**Found by** a model tester of disk faults, on e0dc65d7.

**How it showed.** It raised `disk_failed` and closed its port, but did not exit, even on SIGTERM.

**Cause.** The log and the index share one failure, which woke only the waiters of the stream that met it. The node waited for one of the other's.

**Fix.** A failure wakes both. A node that is stopping ends every wait for room, and one that has failed exits after 30 s whatever its parts do.
The tester also saw hung reads pile up threads. At most 256 now wait for each stream's files, and further ones fail after 10 s.

**Test.** `TestAWaitForTheLogEndsWithTheStoreOrTheNode` and `TestReadsOfADiskThatHangsAreBounded`, which failed before, and `TestANodeThatHasFailedEndsThoughAPartHangs`.

**Cost.** One channel operation for each read of the disk.
