# herd-4: a learner that had pruned past a fork never raised `conflict`

- **Found by** a model tester of large herds of learners.
- **How it showed.** It went on serving the other history, with only `feed_no_source`.
- **Cause.** A certificate below the store's first index was passed over.
- **Fix.** It is compared with the node's own certificates, since voters that went back certify fewer entries at a later time. Otherwise it is compared with the archive's root,
  or with one that a voter proves, one at a time and outside the lock. If both histories have run on and nobody holds that root, there is no evidence to be had.
- **Tests.** `TestAForkFromBeforeThePrunedPartIsFound` and `TestAForkFromBeforeALearnersSnapshotIsFound` in `internal/replica`.
- **Cost.** A read of the archive, or a call to a voter, for each such certificate that is not one of its own handovers.
