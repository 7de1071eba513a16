# answers-3: a cut `tail` or `follow` did not say where to carry on

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** When their node went down, both gave only the connection's error.

**Cause.** They returned the stream's error bare.

**Fix.** `cutShort` adds the flags and keeps the exit code, except after a conflict or a refusal.

**Test.** `TestAStreamWhoseNodeIsDownSaysWhereToCarryOn` fails on e0dc65d7.

**Cost.** None.
