# `tally open --decimals` fixed the places, and then said that nothing was sent

- **Found by** a model tester.
- **How it showed.** With a wrong `--id`, `--receipt` or `--attach` the command failed, and the asset had its decimal places for good.
- **Cause.** The places were logged before those flags were read.
- **Fix.** They are logged after every check. If the open then fails, the error says that they are set.
- **Test.** `TestAnOpenThatStopsOnItsArgumentsFixesNoDecimalPlaces` in `internal/ops/cli`.
