# ledger-3: lines after an expired id were paid, and the user was told to send them again

- **Found by** a model tester, on the ledger and the command.
- **How it showed.** A file whose first id had expired reported 0 booked, had booked the other three, and advised a new file "from here on".
- **Cause.** The first error of a wave dropped the other lines' outcomes, and the advice assumed that lines go in the file's order.
- **Fix.** Each line keeps its outcome, and the counts include them. A run that cannot go on names the lines that belong in a new file, those whose ids a voter says have expired, and any that may be saved.
- **Test.** `TestAnExpiredIDLeavesTrueCountsAndNamesTheLinesThatAreLeft`, and `TestAClerkWhoFollowsTheAdvicePaysEachBillOnce`.
- **Cost.** One look-up for each old id that is left, when the run stops. Not measured.
