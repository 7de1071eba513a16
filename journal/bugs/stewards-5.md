# stewards-5: a full learner never saved a lost pack again

Partly fixed: a learner that is restarted between reading of a give-up and saving its copy, or cannot reach the archive for a minute then, still saves it only when it prunes it.

**Found by** a model tester of the operator's tools.

**How it showed.** A pack that the voters had pruned vanished. A learner with the whole log saved nothing, under the alarm or after the give-up.

**Cause.** A learner looked after the archive only when it was full, stranded or about to drop.

**Fix.** While a voter has logged a loss, and for a minute after, a full learner checks and saves as they do. It still prunes only on their word.
It does so too when it reads of a give-up (cellars-3). To do so at each start, every learner would compare its whole log each time.

**Test.** `TestALearnerSavesAgainWhatTheVotersHaveDroppedAndMiss` in `internal/testing/oldcluster`. `TestALearnerThatIsRestartedJustAfterAGiveUpSavesWhatItHolds` in `internal/storage/store` is an expected failure.

**Cost.** During a loss, such learners send the archive as many requests as a voter, and raise its alarms. In a long log one may take hours to reach the group that lacks objects.
