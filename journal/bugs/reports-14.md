# reports-14: links stalled where the kernel refused segmented sends with EINVAL

**Found by** a model tester of failures that operators of similar systems have met.

**How it showed.** One payment in ten took 0.35 s, with no alarm.

**Cause.** Only EIO led to sending the packets singly.

**Fix.** EINVAL does too, for that send alone, since it may be about those packets only.

**Test.** `TestPacketsGoSinglyWhereTheKernelWillNotSegment` in `internal/net/link`.

**Cost.** On such a host, one failed system call for each run of packets.
