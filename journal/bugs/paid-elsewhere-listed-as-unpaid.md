# paid-elsewhere-listed-as-unpaid: `tally batch unpaid` listed paid lines

- **Found by** a model tester, at 02f908de (clearing-6).
- **How it showed.** It listed lines that were since paid under a new name.
- **Cause.** It looked references up only if a line had waited.
- **Fix.** It always does. It also warns of a listed line whose reference waits, or is booked for another command.
- **Tests.** `TestLinesThatAreBookedElsewhereAreNotListedAsUnpaid`.
