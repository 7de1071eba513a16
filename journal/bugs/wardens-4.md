# wardens-4: a report in another's name hid that a learner was dead and lacked a revocation

Under rules 5 a voter takes a relayed report only with [its learner's signature](../listed-keys.md#signed-reports). What follows is from before that.

**Found by** a model tester of credentials and the feed.

**How it showed.** A learner with no row reported a size of 1,000,000 for a dead one. `tally status` called that one current, and left it out of `lack_trust`.

**Cause.** A node took a report for any listed name from any caller.

**Fix.** While the log moves, a caller with no row reports only for itself. A stricter rule dropped true reports and let `tally resume` fork the log ([couriers-4](couriers-4.md)), so it is undone.

**What is left.** Reports are not signed. Signing them needs a new message that earlier nodes cannot read, and a signature to check for each learner each second, which is too much machinery for a wrong line in status.

**Test.** `TestAReportIsHeardThroughAnyListedLearner` in `internal/feed/mesh`. `TestNoLearnerInventsChangesOrRepeatsAnothersReport` is of the signatures.

**Cost.** None known.
