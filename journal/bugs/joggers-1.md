# joggers-1: reads that a busy archive would have answered were refused

- **Found by** a model tester of the fixes of runners' finds.
- **How it showed.** With 150 readers and S3 50 ms away, and no fault, reads failed as pruned. After one stall of 6 s, `tally bulk` said that running it again would not help.
- **Cause.** The fix of [runners-2](runners-2.md) counted every slow read, abandoned or not.
- **Fix.** That fix is undone, so the code is as it was before.
- **Test.** `TestNoReaderOfABusyArchiveIsRefusedForTheOthers` in `internal/storage/store`. It fails with that limit put back.
- **Cost.** runners-2 is open again.
