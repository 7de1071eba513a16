# mirrors-9: with a slow `Release`, voters answered no query

**Found by** a model tester of the fixes to the client.

**How it showed.** With a `Release` of 4 s, every query behind a barrier failed as busy.

**Cause.** Snapshots were released inside the query that updated the voter's copy, and under the lock that each query takes.

**Fix.** No query releases a snapshot itself, and none is released under that lock.

**Test.** `TestQueriesDoNotWaitForASlowRelease` in `internal/replica`.

**Cost.** Several slow releases may be under way at once.
