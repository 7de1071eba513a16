# stewards-7: once the voters have pruned, a file whose ids have expired cannot be finished

Ended by [named batches](../bulk-sender.md). See `TestAFileIsFinishedAfterItsIDsAndEntriesAreGone`. The notes below are from before that.

- **Found by** a model tester of the operator's tools.
- **How it showed.** A file that goes by its progress file was interrupted for longer than the horizon, on a cluster that prunes. Every later run exits 5, with the unsaved lines of its open chunk in doubt. Nothing is paid twice.
- **Cause.** A line gets a new id only on a final "not found", which only a voter with the whole log gives. The archive's index of ids is not certified ([archive layout](../archive-layout.md)).
- **Fix.** None. The manual says so, and the advice no longer names `tally lookup`, which cannot tell either.
- **Test.** `TestAFileWhoseIDsHaveExpiredIsFinishedAfterTheVotersHavePruned` in `internal/ops/cli` is expected to fail.
- **What is left.** No code was tried. A client cannot search for itself, since it may not read others' entries. A voter would have to read and verify every entry that the id's horizon spans, and prove that span across clock steps, successors and entries with no time. A mistake there pays twice, which is worse than this stop.
