# K4: a learner dropped the last good copy of an archive object that had changed

**Found by** a model, in an earlier review of the project's known issues.

**How it showed.** A part changed after the voters had dropped its pack. A learner that retained more then pruned its own copy, and the entries were nowhere.

**Cause.** Learners took the voters' word for the bytes, and only listed the objects, so that hundreds of them would not all read the archive.

**Fix.** Every full node compares what it is about to drop, and reads a set-aside log back before it deletes it. Nothing tells a learner that a voter will look again, so none is excused.
An object that changes after the last node has dropped it is beyond any node: that takes versions of the archive. Tally has still not been run against Amazon's own S3.

**Test.** `TestAFollowerDropsNoGoodCopyOfAChangedObject` and `TestAFollowerThatWasThinPrunes` in `internal/storage/store`.

**Cost.** Each full learner that prunes reads and hashes its log once more. It reads every byte from the archive too (see [vaults-1](vaults-1.md)), so that 400 such learners read 400 times the log. Not measured.
