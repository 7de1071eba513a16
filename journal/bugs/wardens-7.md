# wardens-7: a forged report made `tally resume` refuse a true word, and blame an honest learner

Partly fixed: a learner with a row can still do so for one that is stopped, until that is started or named with `--without-learner`.

**Found by** a model tester of credentials and the feed.

**How it showed.** After a power cut, a learner with no row reported 1,000,000 entries for a stopped one. `tally resume` exited 4, and quoted the stopped one.

**Cause and fix.** As [wardens-4](wardens-4.md). The refusal now also says that a relay could have made the report up. To ignore listed learners' reports would drop a guard against a fork, and a faulty learner can stop a resume in its own name anyway.

**Test.** `TestOnlyARelayReportsInAnothersName` in `internal/feed/mesh`.

**Cost.** Restored voters no longer hear of a learner through a relay that their roster lacks. One that reaches a voter itself, or that the operator can call, is heard as before.
