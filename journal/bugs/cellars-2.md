# cellars-2: while a voter was dead, a full learner did not save a lost pack again

**Found by** a model tester of the fixes of storage and the archive.

**How it showed.** The learner ran all along and held the pack, and the voters could not serve it.

**Cause.** It helped only if it held more than every voter, and the dead one's logged start was old.

**Fix.** The condition is gone. Every full learner looks while a loss is logged.

**Test.** `TestALearnerSavesALostPackThatADeadVoterHoldsToo` in `internal/storage/store`.

**Cost.** During a loss, learners that retain little also send the archive as many requests as a voter, and raise its alarms. Not measured.
