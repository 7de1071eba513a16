# cellars-4: a voter that was restored from a pruned backup counted as back while the archive was lost

**Found by** a model tester of the fixes of storage and the archive.

**How it showed.** Three voters were restored in turn, each after `status --wait` had passed. A payment that all had held was then in no file.

**Cause.** Only a snapshot made a voter unbacked.

**Fix.** So does a log that starts after index 0 in a folder that came from a backup, however it was copied there.

**Test.** `TestAVoterThatIsRestoredFromAPrunedBackupIsUnbacked` in `internal/storage/store`.

**Cost.** Such a voter votes, but is not ready while the archive is down.
