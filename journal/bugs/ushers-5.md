# ushers-5: a learner held a tail by replaying a quiet time

- **Found by** a model tester of the fix for [liars-6](liars-6.md).
- **Showed** with a mock learner that sent a quiet minute's certificates at their own pace. `tally tail` printed neither of two later entries in 50 s.
- **Cause.** Each certificate paid for the time that it added, however old it was.
- **Fix.** A certificate proves the log idle only until its own time.
- **Test.** `TestATailLeavesALearnerThatReplaysAQuietTimeAtItsOwnPace`, which fails without the fix. The tester's script passes.
- **Cost.** On an idle log, a reader whose clock is over 15 s fast changes its node every 15 s.
