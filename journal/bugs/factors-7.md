# factors-7: `--repeats` did not cover a batch whose list was forgotten

- **Found by** a model tester of the fixes to `tally bulk`.
- **How it showed.** February was stopped for January's lines.
- **Cause.** Those were known only by the ledger's list.
- **Fix.** A line in a history is also known by the number of its run, and version 5 keeps those of a batch's earlier runs. The first run is read from the entry that began the batch. **Then left open:** forgotten lines of a run that ended under version 4 and was neither first nor last need `--waive-before`.
- **Test.** `TestRepeatsCoversTheForgottenFirstRunOfABatchOfVersion4` failed without that. The last step of `TestABatchWhoseListIsForgottenIsStillSuspectedAndRepeated` in `internal/ops/bulk`.
- **Ended** by [a rule](../files-by-reference.md), which replaces the fix and the tests above. Waivers are gone. A new reference is a new payment. See `TestBatchesOfVersion5`.
