# couriers-4: `tally resume` passed over a learner that reported through a relay, and forked the log

**Found by** a model tester of the feed's newest fixes.

**How it showed.** A learner was cut off from the voters, went on through other learners, and was called `away`. After a restore and a false word, `tally resume` exited 0, and three confirmed payments were lost.

**Cause.** The fix of [wardens-4](wardens-4.md) dropped a head's relayed report, so it became `away`. Nobody may report for one that is away.

**Fix.** That fix is mostly undone. Any listed learner passes on reports, a head's too. While the log stands any learner does, since restored voters may have an old roster.
A learner that is `away` for another reason, and reaches no voter, is still not heard (K7).

**Test.** `TestAReportIsHeardThroughAnyListedLearner` in `internal/feed/mesh`.

**Cost.** Reports are easier to invent: wardens-4 is wider, and [wardens-7](wardens-7.md) is open again. Those give a wrong line in status, or a refusal.
