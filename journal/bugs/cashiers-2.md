# cashiers-2: an interrupted file's waiver covered payments that were made after it

- **Found by** a model tester of bulk files.
- **How it showed.** A payroll was sent with `--again`, and interrupted. 101 of its lines were then paid by hand or from another file. A run with no flag paid them again, and exited 0.
- **Cause.** The waiver stays in the file's row, and a later run took it as a reason to compare nothing. An interrupted `--batch` did the same.
- **Fix.** A run without `--again` that finishes such a file reads the histories back to the file's beginning, and stops for equal payments, also those of other files.
- **Test.** `TestAWaiverDoesNotCoverPaymentsThatWereMadeAfterItsFileWasBegun` in `internal/ops/cli`.
- **Cost.** A resumed batch reads histories as any resumed file does, within the limits of [K14](K14.md), and needs `--again` if another batch has paid equal lines since it began.
  The ledger still compares nothing for such a file, so a payment that is made during the run goes unnoticed. A run that is given `--again` compares nothing, as before.
