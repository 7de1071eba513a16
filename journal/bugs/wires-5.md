# wires-5: no voter answered a query if `Digests` took three seconds

- **Found by** a model tester of the clients and connectors.
- **How it showed.** With two commands a second, every query timed out. The fix of [design-3](design-3.md) had caused it.
- **Cause.** The copy for queries was hashed at every checkpoint, one a second, while all queries waited.
- **Fix.** Queries wait for digests only if the last took under half a second, or the copy has just been restored. Otherwise they are taken beside the queries, one at a time, at checkpoints that the other copy hashes too (`mirror_digests.go`).
- **Test.** `TestQueriesDoNotWaitForSlowDigests`. In the tester's run the slowest of 65 queries took 3.1 s.
- **Cost.** With slow digests, a copy that has gone wrong answers until they are done, and some checkpoints are not compared. A query that restores the copy waits for one hash.
