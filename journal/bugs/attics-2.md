# attics-2: a voter on a copy of a learner's pruned folder counted as back while the archive was lost

**Found by** a model tester of the newest fixes of storage and the archive.

**How it showed.** Three voters were started in turn on such a copy, each after `status --wait` had passed. A payment that all had held was then in no file.

**Cause.** Only a snapshot or a restored backup made a voter unbacked.

**Fix.** So does a log that starts after index 0 in a folder that has no voter's keys yet.

**Test.** `TestAVoterOnAPrunedFolderThatWasNotItsOwnIsUnbacked` in `internal/storage/store`.

**Cost.** Such a voter votes, but is not ready while the archive is down.
