# ushers-3: `follow` gave up after 10 s at a learner that was a little behind

**Found by** a model tester that tried the fixes made since e0dc65d7, on real processes. No release has it.

**How it showed.** With only that learner in reach, it exited 3 where it should wait for a minute.

**Cause.** The first fix of [liars-1](liars-1.md) demanded the greatest index seen so far.

**Fix.** It takes the older answer, and tries another node next.

**Test.** `TestAStreamWaitsAtItsOnlyNodeThoughThatIsBehindWhatItHasSeen` fails without the fix.

**Cost.** None.
