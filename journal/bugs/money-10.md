# money-10: lines that went by a progress file were invisible to the ledger

- **Found by** a model tester, on the paths of money.
- **How it showed.** (a) Payments appended to a file of opaque lines were paid again from a copy. (b) Two rows with one id counted as two. (c, d) The second release's command and the present one each paid what the other had.
- **Cause.** (a) A progress file skipped every check. (b) Only references were checked for repeats. (c, d) The two commands share no record.
- **Fix.** (a) Past rules 1, lines with no id or reference go by a progress file only to finish the file that it claimed. (b) A repeated id is refused. (c, d) The old command's claim is denied to a name that has begun a file, and otherwise raises that name's floor for lines, so that its next file needs `--new`. See [bulk-files.md](../bulk-files.md).
- **Test.** `TestAFileThatGoesByIDsHidesNoPaymentFromTheLedger`, `TestTheSecondReleasesFilesAndTheLedgersAreKeptApart`.
- **Cost.** (c, d) need version 3. A name that has sent a file must name the owner to open an empty account at or above 2⁶³ with a plain open; see [payments-7](payments-7.md).
