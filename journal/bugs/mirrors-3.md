# mirrors-3: slow queries behind a barrier ran out of time

**Found by** a model tester of the fixes to the client.

**How it showed.** With six users and queries of 4 s, most failed. The fix of [K11](K11.md) had caused it.

**Cause.** The client waited for the learner's answer, threw it away, and only then asked a voter. Each hedge did the same again.

**Fix.** It passes the barrier at any node, and puts the query to the voters alone. A learner is asked only if `Config.Unconfirmed` is set and no voter has answered.

**Test.** `TestAQueryBehindABarrierIsPutOnlyToVoters` in `client`.

**Cost.** None of the fix. What K11 costs remains: a voter updates its copy only between queries, so a slow query may wait for the one before. In one run each of the tester's script, queries of 4 s took a median of 7.0 s, and those of 4.8 s at most 9.3 s.
