# almoners-5: a batch that was interrupted under rules 1 pays again what was paid since

Ended by [named batches](../bulk-sender.md). See `TestABatchThatWasInterruptedBeforeTheSwitchIsNeverResumed`. The notes below are from before that.

- **Found by** a model tester of the fixes to bulk files.
- **How it shows.** After `tally upgrade finish`, 101 of its lines were paid by hand or from another file. The same command paid them again, and exited 0 in silence.
- **Cause.** The rest of such a file is sent as if with `--again`. It has no row in the ledger that says where it began, and a batch must not stop for last month's equal lines.
- **Test.** `TestABatchThatWasInterruptedBeforeTheSwitchIsComparedWithPaymentsSince` in `internal/ops/cli` is expected to fail.
