# branches-1: a thin learner failed the second read of a memo while full learners were silent

- **Found by** a model tester of the fixes to the feed and the limits on callers.
- **How it showed.** With seven learners paused, the first read took 1.8 s and later ones got 503.
- **Cause.** Any index that was asked for again counted as a false answer, so the fetch hung up on its source and waited out each silent node.
- **Fix.** A read marks its first try, which always takes the quick way. Only its own retries keep strictly to an order.
- **Test.** `TestFetcherDoesNotWaitOutASilentNodeBeforeItAsksTheNext`, with a second reader.
- **Cost.** None known. Not measured.
