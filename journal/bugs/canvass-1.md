# canvass-1: in a large roster a learner could miss the one holder of its next entry

- **Found by** a model that was fixing [fourth-2](fourth-2.md), as the limit of that fix.
- **How it showed.** The learner took a snapshot, and so had a hole in its log, though another learner held every entry. With 91 learners as processes, 2 of 6 that returned did so.
- **Cause.** It called its parents, its `--peer` addresses and 32 learners that it picked at random.
- **Fix.** If none of those holds the entry, it asks every other learner that could, on a short call, and keeps a link to each that does. It starts 50 calls a second in random order, whether or not earlier ones
  are answered. So silent learners do not slow it, and in a herd each learner also takes about 50 a second. A call lasts 4 s at most, and one that fails is made once more. In the same run, none of 6 had a hole.
- **Tests.** `TestALearnerFindsTheOneHolderInALargeRosterBeforeItTakesASnapshot` and `TestSilentLearnersAreAllCalledAtABoundedRateAndStopNoSnapshot` in `internal/feed/mesh`. Both fail without the fix.
- **Cost.** Nothing changes up to 33 learners. Beyond that a snapshot waits a second for each 50, or twice that and up to 8 s if they are silent. Each look that finds only a holder that does not send adds 8 s.
  A herd of N with no holder makes N² handshakes, at that rate. Sixty that returned together beside 24 paused ones were current after 18 s, against 17 s, in one run each on four cores. A herd of hundreds was not run.
- **Limit.** A learner that is `away` or only dials out is not called.
