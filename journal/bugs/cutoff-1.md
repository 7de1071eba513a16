# cutoff-1: a CSV file that was cut off inside its last column passed for whole

- **Found by** a model tester, on the paths of money. It is what was left of [money-13](money-13.md).
- **How it showed.** A last row that ended in `1234` and a line end paid 12.
- **Cause.** CSV has no end mark, and its last line end is optional (RFC 4180). The reader guessed that the row was whole.
- **Fix.** A last row with no line end is refused if more text in its last cell could make it another command. The message shows the cell, and says to end the line.
- **Test.** `TestAFileThatIsCutInsideItsLastRowIsRefusedOrMeansTheSame` cuts at every byte, and `TestALastRowThatIsPlainlyWholeNeedsNoLineEnd` keeps the refusal narrow. Both are in `internal/ops/bulk`.
- **Cost.** A correct file that ends in such a cell, which earlier releases took, needs its line end. Its commands stay the same, so an interrupted run goes on.
  A cut between rows still leaves a correct, shorter file: every row that is paid is right, but the last command may lack legs. Nothing in the file can show that.
