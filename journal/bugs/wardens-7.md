# wardens-7: a forged report makes `tally resume` refuse a true word, and blame an honest learner

Open: while the log stands, a voter must keep a warning under a key that it lacks ([locksmiths-4](locksmiths-4.md)), so `TestALearnerCannotInventAnothersReportWhileTheLogStands` is expected to fail.
Otherwise, under rules 5, it takes a relayed report only with [its learner's signature](../listed-keys.md#signed-reports). What follows is from before that.

**Found by** a model tester of credentials and the feed.

**How it showed.** After a power cut, a learner with no row reported 1,000,000 entries for a stopped one. `tally resume` exited 4, and quoted the stopped one.

**Cause.** Reports are not signed, as in [wardens-4](wardens-4.md). The refusal now says that a relay could have made the report up.

**What was tried.** Ignoring what a learner with no row says of others. Restored voters then did not hear of a learner through a relay that their old roster lacks.
That drops a guard against a fork, so it is undone ([couriers-4](couriers-4.md)). A faulty learner can stop a resume in its own name anyway.
Signed reports were weighed by reading, and not built. A relay of an earlier release could not pass a signature on, so a voter would have to take unsigned ones all the same, or lose true ones.

**Test.** `TestNoLearnerInventsChangesOrRepeatsAnothersReport` in `internal/feed/mesh` is of the signatures.
