# factors-7: `--repeats` did not cover a batch whose list was forgotten

- **Found by** a model tester of the fixes to `tally bulk`.
- **How it showed.** February was stopped for January's lines.
- **Cause.** Those were known only by the ledger's list.
- **Fix.** A line in a history is also known by the number of the batch's last run. Forgotten lines of its earlier runs, or of a batch that was closed by hand, still stop the file until they are waived.
- **Test.** The last step of `TestABatchWhoseListIsForgottenIsStillSuspectedAndRepeated` in `internal/ops/bulk`.
