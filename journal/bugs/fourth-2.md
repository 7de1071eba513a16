# fourth-2: a learner that came back set its log aside, though another learner held all

- **Found by** a model tester of the round's last fixes.
- **How it showed.** After a pause or a stop in which the voters had pruned, it took a snapshot within a second, and no longer served its old entries.
- **Cause.** The fix of [branches-2](branches-2.md) waited only for learners that were being called. One that has just come back may be calling none.
- **Fix.** While its usual sources have pruned the next entry, it calls up to 32 learners of the roster, and keeps those links until a usual source can take over.
- **Test.** `TestALearnerAsksTheRostersLearnersBeforeItTakesASnapshot`.
- **Cost.** A snapshot that is needed starts 1 to 4 s later. In a larger roster the one learner that holds all could still be missed ([canvass-1](canvass-1.md)).
