# drovers-2: a successor books an id that was called expired for good

**Found by** a model tester, on real processes.

**How it showed.** The leader was cut off as it took a transfer. The other two called its id expired, the user paid under a new one, and those two were lost. The successor booked the first id, and the user's resend of the second.

**Cause.** A successor keeps its survivor's votes, since a lost voter may have given receipts for them.

**Why no founding can tell.** Take two runs in which the leader hears nothing after its vote. In one its messages got out, and a peer gave a receipt. In the other they did not, and the id expired. Its disk is the same in both, yet the entry must be kept in the first and dropped in the second. A later certificate, as a notary keeps, does not say which run it was. Only the entries do, and `found` follows them if a learner or the archive has them.

**What could.** An id could count as expired only once all three voters have passed it. No id would then ever be safe to replace while one voter is down, and a user with a stuck payment would pay again all the same. That was not tried.

**Fix.** None; it is open. `found` now names each such command and its sender. A reference stops the second booking.

**Test.** `TestASuccessorBooksNoIDThatWasCalledExpired` in `internal/ops/successor` is expected to fail.
