# paymasters-6: a stranger's account 100101 stopped a file that paid from 100 to 101

- **Found by** a model tester of the fixes to `tally bulk`.
- **Cause.** Any open account counted as a second reading.
- **Fix.** A debited account of another owner counts only with a mandate. `tally legs` refused such rows unasked, and now asks the ledger too.
- **Test.** `TestAnAccountThatTheSenderMayNotDebitStopsNoRow`.
