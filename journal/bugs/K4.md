# K4: a learner dropped the last good copy of an archive object that had changed

**Found by** a model, in an earlier review of the project's known issues.

**How it showed.** A part changed after the voters had dropped its pack. A learner that retained more then pruned its own copy, and the entries were nowhere.

**Cause.** Learners took the voters' word for the bytes, and only listed the objects, so that hundreds of them would not all read the archive.

**Fix.** Each voter logs where its log starts, as a fact that older nodes store and ignore. A full learner compares what it is about to drop, unless two voters held it within the last five minutes of the log's time: they compare it as they drop it.
It reads a set-aside log back before it deletes it. A first fix had every learner compare everything, so that 400 would have read 16 GB/s and stopped pruning.
An object that changes after the last comparison goes unnoticed, also by a learner that drops it within those five minutes: that takes versions of the archive. Tally has still not been run against Amazon's own S3.

**Test.** `TestAFollowerDropsNoGoodCopyOfAChangedObject`, `TestAFollowerComparesOnlyWhatTheVotersDroppedAWhileAgo` and `TestAFollowerThatWasThinPrunes` in `internal/storage/store`,
the tests of `starts.go` in `internal/node/archivist`, and `TestLearnersOnlyListTheArchiveAndEachObjectIsStoredOnce` in `internal/testing/oldcluster`.

**Cost.** One small entry for each prune of a voter. A learner fetches what it drops if it retains over five minutes more than the voters, while it works off a backlog (after a restart, what the voters had dropped by then),
if its clock is five minutes off, and until `tally upgrade finish` ([stewards-1](stewards-1.md)). Not measured.
