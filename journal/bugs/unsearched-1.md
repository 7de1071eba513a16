# unsearched-1: a batch from before the first run gets `too_old`

Fixed. A new reference was refused once, and nothing was booked twice.

- **Found by** a model tester, in the code and then [on real processes](../testing-references.md).
- **How it showed.** A voter sealed a payment and was paused. `recent_references` was lowered, and the first run left memory. When the voter woke, the payment was logged as `too_old`.
- **Cause.** Only a search gave a batch an expiry, and batches carried searches only from four million references before the first run. `upgrade finish`, `tally bounds` and heavy traffic all skip that margin.
- **Fix.** The ordering state notes the log's first claim of a run. From then on a cut skips a batch that has a reference and no search, and its clients send again under the same ids. The margin is gone.
  A successor starts without that note, but no batch of the old cluster can reach it.
- **What lost.** A search in every batch with a reference would double a quiet cluster's entries, give its files an expiry on slow links, and miss a batch from before `upgrade finish`.
  A result of its own, "send it under a new id", would be true, but would need code in every client.
- **Test.** `TestACutSkipsAReferenceWithNoSearchOnceARunIsClaimed`. The expected failure stood in for the core, so it could not show a fix there.
