# refused-4: a learner that was far behind stopped until its restart

Fixed in the feed's simulation. It was never reproduced on real processes.

- **Found by** a model's run with 400 learners, in the [work that is set aside](../stuck-learners.md), whose fix this is. Three stopped for good. That this was their cause is inferred.
- **Cause.** Ranges that wait for the log count against a learner's window, and only a gap at the log's very end was fetched regardless. A block that ends between two certificates cannot be applied, so the gap after it was never asked for once the window was full.
- **Fix.** The first gap is exempt as long as only blocks lie before it.
- **Tests.** `TestAFullWindowStillFetchesTheRestOfTheNextCertificatesEntries` and `TestASlowLearnerReachesTheEndThoughBlocksEndBetweenCertificates` in `internal/feed/route`. Both failed without the fix.
- **Cost.** One range beyond a full window.
