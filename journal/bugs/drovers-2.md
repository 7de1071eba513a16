# drovers-2: a successor books an id that was called expired for good

**Found by** a model tester, on real processes.

**How it showed.** The leader was cut off as it took a transfer. The other two called its id expired, the user paid under a new one, and those two were lost. The successor booked the first id, and the user's resend of the second.

**Cause.** A successor keeps its survivor's votes, since a lost voter may have given receipts for them.

**Why no founding can tell.** Take two runs in which the leader hears nothing after its vote. In one its messages got out, and a peer gave a receipt. In the other they did not, and the id expired. Its disk is the same in both, yet the entry must be kept in the first and dropped in the second. A later certificate, as a notary keeps, does not say which run it was. Only the entries do, and `found` follows them if a learner or the archive has them.

**Fix.** So the false answer was "expired", and not the founding. A voter now calls an id's absence final only once both peers' disks hold a tail that has forgotten it. Whichever voter survives, its successor then refuses the id.
Each status already says how far its sender has certificates and how long its oldest sync has run, so no message has changed, and earlier clients are covered. A learner cannot know, and never says "final".

**What lost.** `found` could refuse until the operator has decided on each uncertified command. Nearly every founding under load has some, and the operator knows no more than `found` does.

**Test.** `TestASuccessorBooksNoIDThatWasCalledExpired` in `internal/ops/successor` was seen to fail without the fix. As an expected failure it waited for "expired" while the cut-off voter was away. It now demands that this answer does not come, that it comes once the voter is back, and that a successor of that voter then lacks the id.

**Cost.** While a voter is away, no further id expires: its outcome stays `ErrUnknown` until that voter is back or replaced. So a `tally bulk` whose commands an outage has outlasted then stops, and must be run again. A look-up of an id that has only just been forgotten waits for a few statuses, and at most 3 s.
