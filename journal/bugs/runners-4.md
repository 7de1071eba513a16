# runners-4: `tally bulk` paid a line twice in a successor

- **Found by** a model tester of the newest fixes of the client and of `tally bulk`.
- **How it showed.** A line had reached one voter alone, and the other two then withdrew its id. A successor on that voter carried the line, and the same command paid it again there: 3,001 payments for 3,000 lines.
- **Cause.** The fix of [stewards-6](stewards-6.md) recorded withdrawals in the progress file, and any cluster believed them.
- **Fix.** A withdrawal names its cluster, and any other cluster is asked again.
- **Test.** `TestAnIDThatAnotherClusterWithdrewMayHaveSavedItsLine` in `internal/ops/cli`.
- **Cost.** A successor that has pruned cannot answer for expired ids, so the run stops there and calls those lines in doubt.
