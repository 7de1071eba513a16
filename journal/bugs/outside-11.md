# outside-11: a learner that was taking a snapshot during an upgrade ignored SIGTERM

**Found by** a model tester of the promises, from outside.

**How it showed.** It ended only when the transfer did.

**Cause.** The transfer ran under a context that nothing ended.

**Fix.** It runs under the node's own context, which does not end when the mesh finds a source.

**Test.** `TestANodeThatStopsEndsTheSnapshotThatPollingBegan` in `internal/feed`.

**Cost.** None.
