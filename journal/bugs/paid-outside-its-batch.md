# paid-outside-its-batch: a corrected file paid again a line that an approver or another file had paid

- **Found by** a model tester, who tried to get round [the comparison of a file with its batch](../a-file-and-its-correction.md).
- **How it showed.** The line `3/2027` waited, and was approved. Its batch was closed to correct another line, and the corrected file had `Mar-27`. That waited like any new bill, and its approval paid it again.
  A line that was refused for lack of funds, and then paid by itself, was paid again with exit code 0.
- **Cause.** The sender compared a file only with the lines that the batch lists, and a batch lists only what its own runs have booked or found booked.
- **Fix.** The sender reads the newest payment since the batch began that equals each new line. An approved one stops the file, if a line of the batch has ever waited.
  Any other stops it if the file lacks its reference, shares one with the batch, and has fewer tried references than the batch had refused.
  Two first tries refused an honest file of an existing test. One let any equal payment stop a file once a line had waited. The other took a batch that was left open to share every reference that was tried since.
- **What is left.** That second search is not made for a batch with unsent lines. Those look new too, so it would refuse the corrected rest of a daily file. The known issues have this as `paid-outside`.
- **Tests.** `TestALineThatWasApprovedIsNotSentAgainUnderAChangedReference` and `TestALineThatWasPaidOutsideItsBatchIsNotPaidByTheCorrection`.
