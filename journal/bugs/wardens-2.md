# wardens-2: the only relay's false reports stopped honest learners

**Found by** a model tester of credentials and the feed.

**How it showed.** The one learner that could be called fed nobody, and reported a size that crept. Learners that only dial out stood still for up to 29 s.

**Cause.** It headed every stripe, so its word alone said how far the forest was. Voters refused everybody the ranges that the stripes seemed about to bring. [network-4](network-4.md) had left that.

**Fix.** With three heads or fewer, a voter refuses such ranges only to the heads themselves. The relay is still not demoted, since a learner does not complain when most of its stripes are late.

**Test.** `TestTheOnlyHeadsWordKeepsNoRangeFromAnotherLearner` in `internal/feed/mesh`. The tester's script shows no standstill.

**Cost.** Below three relays or fewer, learners may fetch a backlog from the voters beside the stripes, within the budget for ranges. Not measured.
