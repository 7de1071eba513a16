# herd-4: a learner that had pruned past a fork never raised `conflict`

- **Found by** a model tester of large herds of learners.
- **How it showed.** It went on serving the other history, with only `feed_no_source`.
- **Cause.** A certificate below the store's first index was passed over.
- **Fix.** It is compared with the archive's root, one at a time and outside the lock. A learner that has no archive, and started from a snapshot past the fork, still has no root to compare it with.
- **Test.** `TestAForkFromBeforeThePrunedPartIsFound` in `internal/replica`.
- **Cost.** A read of the archive for each such certificate.
