# storage-1: learners pruned while the archive was gone

**Found by** a model tester of storage, the archive, backup and audit.

**How it showed.** The archive's volume was lost, and a learner with the last copy of a payment went on to prune it.

**Cause.** A learner pruned up to the voters' last finding for ever, and never looked itself.

**Fix.** A learner checks the label and lists the packs just before it drops them. One that misses an object saves it again. It looks once a minute, or sooner when a quarter of `retain` waits, so that the planned disk size still holds. It does not compare bytes, so it misses an object that changed after the voters dropped it.

**Test.** `TestAFollowerDropsNothingOnAnOldFinding` in `internal/storage/store`.

**Cost.** About three requests to the archive for each prune of a learner, which used to send none.
