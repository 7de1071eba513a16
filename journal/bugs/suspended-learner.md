# A learner that was resumed from a snapshot exposed a shorter prefix

The list of known bugs calls it known-15. It is the rest of [specs-2](specs-2.md). It is narrowed, and what is left is the known issue `learner-snapshot`.

- **Found by** a model tester, who showed it with a paused process in the snapshot's place.
- **Cause.** Only a start closed the gate of R12, and a snapshot does not start.
- **Fix.** A learner notes the time twice a second. If either clock has since moved by over 5 s, it refuses reads until the log holds a nonce that it chose afterwards. Each read looks at the clocks itself, since it may come before the next note. The nonce includes the time, since a snapshot may draw its first life's random bytes again.
- **Not chosen.** A barrier before every read would end the rest, and also the local reads that learners exist for. A bound below 5 s would make starved learners refuse, and send barriers just when a herd is weakest.
- **Cost.** A learner that is paused for over 5 s, or whose clock is set that far ahead, serves nothing until it has caught up and reached the voters. Each read looks at the clock once more, which was not measured.
- **What is left.** A machine whose clocks both go back with it cannot tell, until its wall clock is corrected. Voters and branches do not look for the gap: a voter's notary finds it out at its next write.
- **Tests.** `TestALearnerThatGoesBackWithItsMemoryRefusesUntilItHasReachedTheVoters` in `internal/ops/operator` replaces `TestALearnerThatGoesBackWithItsMemoryIsStaleAndNeverWrong`, which demanded the stale answer. `internal/replica` has two for the rule.
