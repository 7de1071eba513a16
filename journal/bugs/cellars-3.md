# cellars-3: a full learner missed a loss that was given up at once

**Found by** a model tester of the fixes of storage and the archive.

**How it showed.** `archive init` and `archive give-up` followed each other, and a learner with the whole log saved nothing.

**Cause.** Learners look only while a loss is logged, and no voter had logged it yet.

**Fix.** Voters log each give-up that they find, as the fact `given-up/SEAT`, and a full learner looks when it reads that entry. This also covers one that was away (stewards-5).

**Test.** `TestALearnerThatWasAwayAtAGiveUpSavesWhatItHolds` in `internal/testing/oldcluster`.

**Cost.** Three entries for each give-up. A new learner that replays them looks for a minute, and raises the archive's alarms meanwhile if it has no access.
