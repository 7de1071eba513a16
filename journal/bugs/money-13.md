# money-13: amounts and dates that were misread in silence

- **Found by** a model tester, on the paths of money.
- **How it showed.** A file cut off in an amount, `1.000` in the JSON API or in some fields of a file, dotted dates under `--date-order mdy`, years of two digits, `50¢`, rows sorted above the header, a count of 0, and `--since 20270105`.
- **Cause.** Each reader took the first reading that parsed.
- **Fix.** Each is refused by name, or obeys its flag. The API and files share one check of digits, whose fields come from the schema. A year of two digits is refused only where it could stand first. An index past the log's end still gives an empty statement, unless it reads as a date. `--decimals` is refused for JSON Lines. A cut inside a row's last column cannot be seen.
- **Test.** `TestWhatCouldBeMisreadIsRefusedOrObeysItsFlag`, `TestAMissingAccountIsNeverAccountZero`, `TestAStatementProvesItsBalancesAndOverwritesNothingUnasked`.
- **Cost.** The JSON API refuses `250.0` too. Speed not measured.
