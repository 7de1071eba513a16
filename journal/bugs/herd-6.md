# herd-6: after a pause, learners crawled for minutes

**Found by** a model tester of the learners and their feed.

**How it showed.** Learners that were paused for 45 s under small commands were 30 to 71 s behind 40 s later. A restart took 5 s.

**Cause.** Their sockets held thousands of blocks, with gaps between. Every message had all the blocks walked and sorted, late chunks raised the wait before any repair to 17 s, and each gap was a range of its own.

**Fix.** Beyond 256 blocks the next plan waits 5 µs for each. A chunk counts as 2 s late at most. With over 32 gaps, runs of under 64 KiB between them are fetched again, so that one range covers many.

**Test.** `TestACrowdOfBlocksIsNotWalkedForEveryMessage`, `TestChunksFromBeforeAPauseDoNotHoldRepairsUp` and `TestManySmallGapsAreFetchedTogether` in `internal/feed/route`.

**Cost.** A learner with 4,096 blocks repairs up to 20 ms later, and may fetch small blocks twice.
