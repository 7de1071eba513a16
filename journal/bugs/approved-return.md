# approved-return: an approver could not approve the return of an old payment

- **Found by** `tally-check --seed 8811 --upgrade-from`, whose reference ledger booked an approval that the ledger refused.
- **How it showed.** A return waited for approval, and its payment's reference had left memory for a run. The approval was refused as `too_old`. Nothing was paid, and all answers agreed with the log.
- **Cause.** A voter searches the runs only for the operations that `references.Concerns` lists, and an approval was not among them.
- **Fix.** It is listed.
- **Test.** `TestAReturnThatHasWaitedForApprovalFindsItsPaymentOnDisk` fails without the fix.
- **Cost.** A batch with an approval carries a search, as one with any other reference does.
