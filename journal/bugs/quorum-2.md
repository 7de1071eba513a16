# quorum-2: a learner that had missed every replacement never asked learners of the other kind

**Found by** a model tester of the core (voters, learners, membership and recovery).

**How it showed.** A thin learner was down while all three voters were replaced. It dialled the dead ones for good, though its roster listed a live full learner.

**Cause.** A starving learner tried only voters, seeds and its sources in its own forest.

**Fix.** Once those have each failed twice, every other try goes to a random learner of the roster. Any link brings the handovers, and so the new voters.

**Test.** `TestALearnerThatMissedEveryReplacementAsksAnyLearnerThatItKnows` in `internal/feed/mesh`.

**Cost.** In a long outage a learner with no link to a voter may take up to 8 s longer to notice its end.
