# herd-1: a learner that came back turned to a retired voter for good

**Found by** a model tester of learners and their feed.

**How it showed.** It never got its row back, and two thirds of its barrier reads failed.

**Cause.** A learner with no row had one link to a voter or a seed, and kept it while its log grew. It asked only that node for a row, and sent its nonces there.

**Fix.** While that link is to no seated voter, the learner calls the seated ones too, and its nonces go to them first.

**Test.** `TestLearnersThatASeedFeedsStillGetTheirRows` in `internal/feed/mesh`.

**Cost.** Up to three more links for such a learner, until it has its row.
