# lenders-1: a successor never started, since its source lent a later snapshot than it was founded on

- **Found by** CI, once: in `TestASuccessorVotesThoughTheWholeArchiveIsLostWithItsRecentIDs/thin` a voter was still catching up after 155 s. That run's logs were not kept, and over 30 repeats on three busy cores passed.
- **Cause,** found by reading. A learner lends the newest snapshot that the voters have logged the archive to reach, and deletes the older ones. It acts on such a word up to 300 ms late, so it can stop in between.
  `fence` then checks the archive up to the older snapshot, and the operator gives up what is lost before that one. At its next start the learner acts on the lost voters' word about the lost archive.
  The new voters rightly refuse the later snapshot, since the archive lacks the entries before it, and a thin learner cannot save those.
- **Fix.** A pruned learner that stands where it was fenced keeps and lends its oldest snapshot, which is the one that `fence` has checked. That ends once its log grows, or its disk is full.
- **Wrong guess.** [weavers-4](weavers-4.md), which has the same symptom. It needs a surviving voter, and this test has none.
- **Test.** `TestALearnerLendsTheSnapshotThatTheSuccessorWasFoundedOn` puts a learner's folder in that state. Without the fix it fails as CI did, with "it is catching up". That CI met this very cause is likely, and not proved.
