# weighers-2: a split account was paid if it was padded, or its amount could not be paid

- **Found by** a model tester of the fix of [almsmen-1](almsmen-1.md).
- **How it showed.** `7000,012,345,75` paid account 12, and `7000,101,500,0` or `7000,101,500,75 EUR` paid 500 to account 101.
- **Cause.** The other reading counted only if it was a valid command.
- **Fix.** It counts if its amount looks like a sum at all, and an account may start with zeros.
- **Test.** Cases of `TestAnAccountThatItsCommaHasSplitIsNeverPaid` failed without the fix.
