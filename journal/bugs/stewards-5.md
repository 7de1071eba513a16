# stewards-5: a full learner never saved a lost pack again

**Found by** a model tester of the operator's tools.

**How it showed.** A pack that the voters had pruned vanished. A learner with the whole log saved nothing, under the alarm or after the give-up.
After a first fix it still did not if it was restarted, or kept from the archive, in the minute after it read of the give-up.

**Cause.** A learner looked after the archive only when it was full, stranded or about to drop, and later only once for each give-up.

**Fix.** While a voter has logged a loss, and for a minute after, a full learner checks and saves as they do. It still prunes only on their word.
It does so too when it reads of a give-up (cellars-3), and whenever its own watch misses an object. That watch runs for good once anything was given up, and covers
only the learner's part of the gaps. Its first pass after a start asks each head for its parts, and later ones list a group a minute. Like the voters' checks, it reads no part's bytes.

**Test.** `TestALearnerSavesAgainWhatTheVotersHaveDroppedAndMiss` in `internal/testing/oldcluster`. `TestALearnerThatIsRestartedJustAfterAGiveUpSavesWhatItHolds` and
`TestALearnerThatWasKeptFromTheArchiveAtAGiveUpSavesWhatItHolds` in `internal/storage/store`.

**Cost.** During a loss, such learners send the archive as many requests as a voter, and raise its alarms. In a long log one may take hours to reach the group that lacks objects.
After a give-up each lists `given-up/` once a minute, and its part of the gaps. One that holds a lost pack and may not write raises `archive_failing` until somebody has saved it. Not measured.
