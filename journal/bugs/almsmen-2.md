# almsmen-2: a split account was judged by its first piece

- **Found by** a model tester of the fix of [remitters-3](remitters-3.md).
- **How it showed.** `10,500,10,75` paid account 500.
- **Cause.** The other reading was checked with 10 for 10,500, and dropped as a payment from an account to itself.
- **Fix.** It is checked with the joined account.
- **Test.** A case of `TestAnAccountThatItsCommaHasSplitIsNeverPaid` failed without the fix.
