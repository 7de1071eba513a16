# factors-7: `--repeats` did not cover a batch whose list was forgotten

- **Found by** a model tester of the fixes to `tally bulk`.
- **How it showed.** February was stopped for January's lines.
- **Cause.** Those were known only by the ledger's list.
- **Fix.** A line in a history is also known by the number of its run, and version 5 keeps those of a batch's earlier runs. Forgotten lines of a run that ended under version 4 and was not the batch's last still need `--waive-before`.
- **Test.** The last step of `TestABatchWhoseListIsForgottenIsStillSuspectedAndRepeated` in `internal/ops/bulk`.
