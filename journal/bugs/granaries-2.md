# granaries-2: a restored voter was ready while a voter that had logged no start held a last copy

**Found by** a model tester of the newest fixes of storage.

**How it showed.** Voter a had never reached the archive, so it held the whole log. Pack 0 was lost and given up. Voter b was restored from a pruned backup, and `status --wait` passed.

**Cause.** A voter logged its start and what it had set aside only while it found the archive's label. A seat with no start counted as holding nothing.

**Fix.** A voter logs both once the cluster has an archive, whether or not it reaches that. After a give-up, if a seat has logged no start, the voters are asked, as under rules 1.

**Test.** `TestARestoredVoterWaitsForAGivenUpPackOfOneThatNeverReachedTheArchive` in `internal/testing/oldcluster`, and `TestAVoterAsksWhereTheLogsStartIfOneHasNotLoggedThat` in `internal/storage/store`.

**Cost.** After a give-up, while one other voter has never logged a start, both must answer before a wiped voter is ready. The answer does not say what is set aside ([cellars-8](cellars-8.md)).
