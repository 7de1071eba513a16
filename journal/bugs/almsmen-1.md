# almsmen-1: a split account was paid if the true amount lacked a flag

- **Found by** a model tester of the fix of [remitters-3](remitters-3.md).
- **How it showed.** Without `--decimals`, `7000,101,500,75.50` paid 500 to account 101.
- **Cause.** The other reading was dropped, since its amount needs that flag.
- **Fix.** A reading counts if its amount is a number under any flags.
- **Test.** Two cases of `TestAnAccountThatItsCommaHasSplitIsNeverPaid` failed without the fix.
