# waived-unasked: a bill that was paid with no reference was paid again by a file

- **Found by** a model tester, at 02f908de (known-3, cures-3, and row a of known-6).
- **How it showed.** After `tally transfer 100 103 55`, the line `100,103,55,INV-7` paid. So did the copy of a half-paid file of an earlier release, once its batch was closed.
- **Cause.** The sender waived every payment from before its batch.
- **Fix.** Only `--waive-before` waives a payment. See [the decision](../a-file-and-its-correction.md).
- **Tests.** `TestAPaymentWithNoReferenceStopsAnEqualLineUntilItIsWaived`, which replaces `TestOnlyAPaymentByHandSinceItsBatchBeganStopsAnEqualLine` since that demanded the waiver. Also `TestTheSameFileUnderANewNameWaivesNoPayment` and `TestBatchesOfVersion5`.
