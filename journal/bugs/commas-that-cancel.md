# commas-that-cancel: two stray commas paid the wrong account

- **Found by** a model tester, at 02f908de (known-2, cures-2).
- **How it showed.** `100,101,500,75` and `100,101,175,600` paid account 101, among a few ordinary rows and with the true total.
- **Cause.** The search forgot its refusal after six readings. It also joined at most four commas, and never thought of a lost row.
- **Fix.** Both bounds are gone, and a lower reading that could be booked refuses its row. [The decision](../a-check-runs-to-its-end.md) has the numbers.
- **Tests.** `TestSlipsThatCancelAreRefusedAmongAnyNumberOfRows`, `TestASlipThatMakesUpForALostRowIsRefused` and `TestTheSearchForStrayCommasRunsToItsEnd`.
