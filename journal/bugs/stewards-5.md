# stewards-5: a full learner never saved a lost pack again

Partly fixed: a learner that was away from the loss until after the give-up still saves its copy only when it prunes it.

**Found by** a model tester of the operator's tools.

**How it showed.** A pack that the voters had pruned vanished. A learner with the whole log saved nothing, under the alarm or after the give-up.

**Cause.** A learner looked after the archive only when it was full, stranded or about to drop.

**Fix.** While a voter has logged a loss, and for a minute after, a full learner that holds more than the voters checks and saves as they do. It still prunes only on their word.
Voters do not log a give-up, so to notice one later every learner would have to poll the archive.

**Test.** `TestALearnerSavesAgainWhatTheVotersHaveDroppedAndMiss` in `internal/testing/oldcluster`. `TestALearnerThatWasAwayAtAGiveUpSavesWhatItHolds` in `internal/storage/store` is an expected failure.

**Cost.** During a loss, such learners send the archive as many requests as a voter, and raise its alarms. In a long log one may take hours to reach the group that lacks objects.
