# electors-4: a notary's outage made its healthy voter fail liveness

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** After 30 s `/livez` said that a sync of the disk hung. A voter that was restarted for that served no reads until its notary was back.

**Cause.** Liveness read the time that a write takes to become durable, which includes the wait for the notary.

**Fix.** It goes by `disk_stuck` alone, which has the same limit.

**Test.** `TestLivenessFailsOnlyWhileTheNodesOwnWorkStandsStill` fails without the fix. One of its cases demanded the old behaviour.

**Cost.** None.
