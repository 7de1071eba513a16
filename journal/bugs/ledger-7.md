# ledger-7: seven smaller ways in which the command did other than the manual says

- **Found by** a model tester, on the ledger and the command.
- **How it showed.** (a) Legs with a reference in the first row only became two commands. (b) A duplicate's receipt showed a payee that nobody had checked. (c) A repeat with `--receipt` exited 1. (d) A finished file with ids exited 0. (e) `Execute` encoded given bytes afresh. (f) An expired `--id` exited 4. (g) An empty `TALLY_CONNECTION` meant the default.
- **Cause.** Seven separate slips.
- **Fix.** (a) Such legs are refused. (b) A duplicate is shown without payees. (c) The earlier receipt of that reference is kept. (d) Receipts from before the run count as earlier, and a file with nothing new is refused. (e) The API and bulk files share one encoder, which keeps the bytes. (f) Exit 1. (g) Exit 2. From the same tester's leads: a submit that is stopped before it sends exits 3, `tally find reference` exits 4 for another date, and `tally follow` writes an entry's lines together.
- **Test.** `TestWhatCouldBeMisreadIsRefusedOrObeysItsFlag` (a), `TestARepeatedReferenceKeepsItsReceiptAndShowsNoPayee` (b, c), `TestAFileThatGoesByIDsHidesNoPaymentFromTheLedger` (d), `TestExecuteKeepsACommandsBytesAndCallsOnlyABookingOK` (e), `TestALookUpExitsAsTheSubmitWould` (f), `TestAnEmptyConnectionVariableIsNotTheDefault` (g).
- **Cost.** Scripts see other exit codes. A run by ids starts with a barrier.
