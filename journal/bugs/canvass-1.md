# canvass-1: in a large roster a learner can miss the one holder of its next entry

Open: no fix was built.

- **Found by** a model that was fixing [fourth-2](fourth-2.md), as the limit of that fix.
- **How it shows.** The learner takes a snapshot, and so has a hole in its log, though another learner holds every entry. That one keeps them.
- **Cause.** It calls its parents, its `--peer` addresses and 32 learners that it picks at random.
- **Why it stays.** The roster does not say how far back each learner's log goes. If hundreds return together and each calls all, that is some 100,000 handshakes, and each snapshot waits for them.
- **Test.** `TestALearnerFindsTheOneHolderInALargeRosterBeforeItTakesASnapshot` in `internal/feed/mesh` is expected to fail.
