# pursers-5: a CSV file that was cut before its last time of day was booked under another date

- **Found by** a model tester of the fix of [cutoff-1](cutoff-1.md).
- **How it showed.** `2027-01-07 00:30` was cut to `2027-01-07`. The line was paid once, and the whole file then got `reference_reused`. It was so at 9bca2f6 too.
- **Cause.** A day passed for a whole cell.
- **Fix.** A last row that ends in a date needs its line end too.
- **Test.** `TestAFileThatIsCutInsideItsLastRowIsRefusedOrMeansTheSame` in `internal/ops/bulk` fails without the fix. Other tests' rows that ended in a date got a line end.
- **Cost.** More correct files need one.
