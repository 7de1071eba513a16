# network-3: adding learners stopped the ones that were current

**Found by** a model tester of the voters' links and the learners' feed.

**How it showed.** With one learner current, three were added. The first got no entry until they had copied the whole log.

**Cause.** The stream goes back to what a quarter of the heads hold, and voters refused every listed learner any range from there on.

**Fix.** A voter refuses only ranges that the stream is about to bring.

**Test.** `TestAVoterServesALearnerThatIsAheadOfTheHerd` in `internal/feed/mesh`.

**Cost.** While most heads are far behind, the current learners live on the voters' paced ranges, and are staler than on the stripes.
