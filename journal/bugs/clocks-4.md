# clocks-4: a learner whose feed kept stalling replayed its log again and again

**Found by** a model tester of the fixes to state and time, by reading. A unit test shows it; it was not seen on real processes.

**How it showed.** While a node caught up, each stall of five seconds made it replay everything since its snapshot.

**Cause.** It took every stall for the end of the log, where it must match the newest hash even with no quorum.

**Fix.** Until its first barrier has passed, each such replay doubles the wait for the next, up to ten times. After the barrier, one replay ends the matter.

**Test.** `TestEachReplayOfALearnerWhoseFeedStallsWaitsLonger` in `internal/replica`.

**Cost.** A node that has met such stalls, and then finds no quorum, takes that much longer to prove its newest state.
