# Some indexes of five or seven digits were refused as dates

- **Found by** a model tester, in this release's check for bare dates. No release had it.
- **How it showed.** `tally balance --before 20270` exited 2, and said that the number could be 2027-01-01. So did 2027010.
- **Cause.** The layout `20060102` was cut to the number's length. At an odd length it ends in a literal 0.
- **Fix.** Only a number of four, six or eight digits can be a date.
- **Test.** `TestANumberThatReadsAsADateIsNotTakenForAnIndex` in `internal/ops/cli`.
