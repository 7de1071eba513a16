# storage-7: a learner whose disk filled in an outage of the archive stayed full

**Found by** a model tester of storage, the archive, backup and audit.

**How it showed.** The archive came back and the voters pruned. The learner never did.

**Cause.** It pruned only up to a logged finding, and had no room to store the next.

**Fix.** While its disk is full, and for a minute after, a learner keeps the archive as a voter does.

**Test.** `TestAFullFollowerComparesForItself` in `internal/storage/store`.

**Cost.** Full learners read the archive, and try to write what it lacks.
