# money-1: a proved `ok` for a payment that never happened

- **Found by** a model tester, on the paths of money.
- **How it showed.** A client began a file of one line, and sent a transfer of 9,000,000 as line 2. Nothing moved, and `tally verify` exited 0 on its receipt.
- **Cause.** A line numbered past its file's end was `ok` whatever it carried.
- **Fix.** Version 3 answers `invalid` unless the line is a bare note. Entries of version 2 keep their bytes, and `ledger.ResultOf` reads them as `invalid`; the client, `Execute` and every command that shows an entry use it.
- **Test.** `TestOnlyANoteMayStandPastAFilesEnd`, `TestALinePastItsFilesEndIsNeverShownAsBooked`, `TestExecuteKeepsACommandsBytesAndCallsOnlyABookingOK`.
- **Cost.** For entries of version 2, a program that decodes results by itself must apply the same rule, and an earlier release's `tally verify` is still fooled. Speed not measured.
