# forecasts-1: a dry run passed a file that then overdrew an account

- **Showed.** A file's first line had funded an account, and some of that was spent since. A dry run of the half-paid file exited 0, and the run then refused the line that paid from that account.
- **Cause.** The dry run looks up which lines are paid only if a first pass finds a problem. That pass counted the paid line's money a second time.
- **Fix.** The first pass lets no line count on an earlier one's money.
- **Test.** `TestADryRunDoesNotCountOnFundsThatAPaidLineBroughtAndThatAreSpent`.
