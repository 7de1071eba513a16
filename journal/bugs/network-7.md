# network-7: one parent's false claim kept a learner from its snapshot

**Found by** a model tester of the voters' links and the learners' feed.

**How it showed.** On a pruned cluster, a relay said that it held everything and refused each range. A new learner stayed empty.

**Cause.** Any source's claim counted, whether or not it delivered.

**Fix.** Once a voter has spoken and the log has stood still for 4 s, learners' claims to hold the next entry count for nothing.

**Test.** `TestARelaysClaimKeepsNoLearnerFromItsSnapshot` in `internal/feed/mesh`.

**Cost.** A learner whose only holder is silent for 4 s takes a snapshot that it might have done without.
