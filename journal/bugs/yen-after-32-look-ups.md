# yen-after-32-look-ups: a yen row was paid a hundred times over

- **Found by** a model tester, at 02f908de (clearing-1).
- **How it showed.** With `--decimals 2`, 32 accounts of the unnamed asset paid, and then 500 from an account in JPY paid 50,000. `tally legs` did the same.
- **Cause.** Look-ups stopped at 32, and left the check to the ledger. But no line can name the unnamed asset, or one that was never found.
- **Fix.** A row is looked up whenever its amount depends on an asset that its line cannot name.
- **Tests.** `TestARowThatTheLedgerCannotCheckIsLookedUpHoweverLateItComes`.
