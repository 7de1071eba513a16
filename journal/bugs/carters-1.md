# carters-1: an excused debit hid a split account that was credited

- **Found by** a model tester, on real processes of bb36b006.
- **How it showed.** After the row `101,500,20,4711`, the row `100,101,500,75` paid account 101, though 101500 was open.
- **Cause.** The reader kept one doubt for each joined account, whatever its column, and the sender excused a debit of another's account.
- **Fix.** That of [remitters-3](remitters-3.md): each such row is refused, and no doubt is kept or excused.
- **Test.** `TestAnAccountThatItsCommaHasSplitIsNeverPaid`.
