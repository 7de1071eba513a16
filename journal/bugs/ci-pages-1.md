# ci-pages-1: a learner that cut its pages won a read back by being quicker

- **Found by** a run of CI on 2218b159, where `TestAStreamLeavesALearnerThatCutsThePagesOfItsBacklog` failed. Its message was cut from the output, so the cause is inferred.
- **Cause.** A reader leaves a node that has given short pages for 10 s. If the next node then needed over 250 ms for a whole page, the reader also asked the node that it had left. That node's page of one movement came first, and made it the favourite for another 10 s. On a busy host, or a slow line, that repeats for ever. No answer was wrong.
- **Fix.** For 10 s after a reader has left a node, the next node has 5 s before a hedge, as one whose answer is already coming has.
- **Cost.** If that next node hangs, one read waits 5 s.
- **Test.** `TestACutPageDoesNotWinAStreamBackByComingFirst` has an honest learner that takes a second for each page. Before the fix it took all 300 pages from the other.
