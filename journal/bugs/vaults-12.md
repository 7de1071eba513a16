# vaults-12: a read-only learner that spelt the archive's place differently stopped pruning

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** Its setting had a trailing slash. After a short outage it wanted to write a seal where the voters had written none, was refused, and pruned no more.

**Cause.** Such a learner keeps the archive itself, and a keeper insisted on a seal of exactly its own size.

**Fix.** A seal that cannot be written is not needed once a later one is there. Places are still compared as text, since two endpoints may be one bucket.

**Test.** `TestAKeeperNeedsNoRightToSealWhatOthersHaveSealedPast` in `internal/storage/store`.

**Cost.** A listing of the seals after a write that failed.
