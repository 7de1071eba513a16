# shelves-2: a full learner that may only read the archive stayed full

**Found by** a model tester of the fixes to storage, the archive and restore.

**How it showed.** The archive's volume and then a learner's disk filled. Once the archive had room the voters pruned, but the learner, whose mount was read-only, failed to write a seal for good.

**Cause.** A learner that compares for itself counted a step only once a seal of just that size was there.

**Fix.** It still tries to write the seal, but goes on without: it has compared every byte, and the voters seal those packs too.

**Test.** `TestAFullFollowerNeedsNoRightToWrite` in `internal/storage/store`.

**Cost.** None.
