# Two ways in which a learner's reads ran out of time

**Found by** a model tester of the learners and their feed, as leads. Neither was shown again on real processes.

**How it showed.** By reading, four in five challenges on a busy learner went round again. And one read of an attachment failed on a thin learner while other learners were paused.

**Cause.** A learner chose 500 nonces a second and sent 100, but a challenge needs its own nonce in the log. A thin learner waited 2 s for each silent node, of the read's 5 s.

**Fix.** The next nonce is chosen only once it may be sent. The first fetch of an entry calls the next node after 250 ms of silence. A repeated fetch keeps strictly to its order, so that a quick liar cannot always win.

**Test.** `TestALearnerChoosesNoncesNoFasterThanItMaySendThem` in `internal/feed/mesh`; `TestFetcherDoesNotWaitOutASilentNodeBeforeItAsksTheNext` in `internal/feed`.

**Cost.** More handshakes where nodes are far apart. Not measured.
