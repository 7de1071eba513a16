# ushers-6: a learner held a search by one whole page among many short ones

- **Found by** a model tester of the fix for [liars-7](liars-7.md).
- **Showed** with a mock learner that gave pages of one movement, and a whole one every 8 s. `tally return` still ran after 60 s.
- **Cause.** One whole page made `notePage` forget all short ones.
- **Fix.** A whole page now makes up for one short one.
- **Test.** `TestAWalkThroughAHistoryLeavesALearnerThatCutsMostPages`, which fails without the fix. The tester's script passes.
- **Cost.** None. A learner that cuts every second page can still double a walk's time.
