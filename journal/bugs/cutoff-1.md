# cutoff-1: a CSV file that is cut off inside its last column passes for whole

Open: the cut file is also a correct one.

- **Found by** a model tester, on the paths of money. It is what is left of [money-13](money-13.md).
- **How it shows.** A last row that ended in `1234` and a line end pays 12.
- **Cause.** CSV has no end mark, and its last line end is optional (RFC 4180).
- **Why it stays.** To demand that line end would refuse correct files that earlier releases took, and would still miss a cut between rows.
- **Test.** `TestAFileThatIsCutInsideItsLastColumnIsRefused` in `internal/ops/bulk` is expected to fail.
