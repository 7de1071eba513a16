# mirrors-4: with `Digests` of over 10 s, every occasional query failed

**Found by** a model tester of the fixes to the client.

**How it showed.** Each query restored the voter's copy, and timed out waiting for its hash.

**Cause.** Queries always waited for a restored copy's digests, and the choice between replay and restore left that time out.

**Fix.** The choice counts it. Digests of over five seconds are taken beside the queries, and compared with those of the checkpoint that was restored. Once a copy has gone wrong, queries wait for every later one.

**Test.** `TestDigestsThatOutlastAQuerysPatienceAreTakenBesideIt` in `internal/replica`. The choice between replay and restore has no test of its own.

**Cost.** A machine with such digests, whose `Restore` also fails to undo its `Snapshot`, gives wrong answers until the first are done. It then raises `machine_faulty`.
