# liars-4: true pages that overlap made `statement` exit 6

**Found by** a model tester, on real processes of e0dc65d7 beside a mock learner.

**How it showed.** A learner ignored `down_to`. The statement failed, and no other node was asked.

**Cause.** The join of two pages was checked after the race between nodes.

**Fix.** A page that goes too far back is refused within the race.

**Test.** `TestAStatementLeavesALearnerWhosePagesOverlap` fails on e0dc65d7.

**Cost.** None.
