# almsmen-4: one lost sector cost a successor every later entry

**Found by** a model tester of the fix of [executors-1](executors-1.md), on real processes.

**How it showed.** A zeroed sector took a slot's vote and its block's record, and no batch. `found` demanded `--give-up` for that payment and all after it.

**Cause.** Batches without votes were put in order only at the journal's end, and not where a later block follows.

**Fix.** They fill that gap too. The next certificate proves the result.

**Test.** `TestABlockIsRebuiltFromItsBatchesAlone` in `internal/ops/successor` was seen to fail without the fix.

**Cost.** None.
