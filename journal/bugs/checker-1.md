# checker-1: a learner that had lagged answered with a certificate that did not fit

- **Found by** the project's checker, at seed 10 on starved cores. It was a regression from the fix of [ushers-2](ushers-2.md).
- **How it showed.** The answer's verified index was 37,561, and its certificate's size 37,576, though that block was 160 ms old. The answer was true.
- **Cause.** A read gave up waiting for an old block's confirmation, and then took the newest confirmed state. That had just moved into a later block.
- **Fix.** If the old block is confirmed by then, the read answers for it.
- **Test.** `TestAReadThatTheFeedOvertakesEndsInsideNoFreshBlock` in `internal/replica`, which failed without the fix.
- **Cost.** None.
