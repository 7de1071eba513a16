# outside-9: reads of a damaged entry piled up, and held off SIGTERM

**Found by** a model tester of the product from outside, as its users meet it.

**How it showed.** With silent peers, a learner still ran 45 s after the signal.

**Cause.** Each read ran a whole repair under one lock, with the store's context.

**Fix.** The reads of a tile share one attempt, tiles do not wait for each other, and a stopping node ends all fetches.

**Test.** `TestReadsOfADamagedEntryShareOneRepairAndEndWithTheNode` in `internal/storage/store`.

**Cost.** None.
