# purses-5: `--again` exited 0 for a payroll of which no salary was paid

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** February's file kept January's references, and had two other lines. `--again` paid those two and exited 0. 9bca2f6 had exited 4.
- **Cause.** Since [tills-5](tills-5.md), booked references gave exit 4 only if no other line was booked.
- **Fix.** Under `--again` they always do, since only the user knows whether they are owed again. The message says that they are paid.
- **Test.** `TestALineWhoseReferenceIsBookedStopsNoFile`.
- **Cost.** A growing file that needs `--again` for a chance overlap exits 4 although all is booked, as at 9bca2f6.
