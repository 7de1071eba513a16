# factors-3: a refused file closed an interrupted batch

- **Found by** a model tester of the fixes to `tally bulk`.
- **How it showed.** Before `upgrade finish`, an edited file was refused, and its half-paid batch vanished from `tally batch list`.
- **Cause.** A sender first ends a run of another file, and version 4 can do that only by a close.
- **Fix.** Under version 4 a run that stands still is left alone. One that moves is closed, and the batch is opened again at once by a run of no file. If the ledger refuses that, the message says so. Before the close the sender opens an empty batch, `NAME (unfinished: send its file again)`, so a kill between those two entries leaves that in the list. The next sender closes it.
- **Test.** `TestASenderThatIsKilledAsItTakesOverLeavesTheBatchOpen`, `TestARefusedFileLeavesAnInterruptedBatchOpen` and `TestARefusedFileStopsTheSendersAndLeavesTheirBatchOpen` in `internal/ops/bulk` failed without the fix.
- **Cost.** Under version 4 an edited file first watches an interrupted run for a twentieth of `--timeout`. If it is refused, it does not stop a sender that was paused for that long.
