# weighers-2: a split account was paid if it was padded, or its amount could not be paid

- **Found by** a model tester of the fix of [almsmen-1](almsmen-1.md).
- **How it showed.** `7000,012,345,75` paid account 12, and `7000,101,500,0` or `7000,101,500,75 EUR` paid 500 to account 101.
- **Cause.** The other reading counted only if it was a valid command.
- **Fix.** It counts if its amount looks like a sum at all, and an account may start with zeros.
- **Test.** Cases of `TestAnAccountThatItsCommaHasSplitIsNeverPaid` failed without the fix.

## The rest

- **How it showed.** `7000,101,500,1.2E+03` still paid 500 to account 101. The model that fixed this also found that `7000,101,500,500.00` did so with `--total 500`.
- **Cause.** An exponent's letter counted as a word. And an amount that could not be read counted as 0, so any total seemed to rule it out.
- **Fix.** A sum is one number in any notation, with no word beside it but a currency. A total settles an unreadable one only if its significant digits differ.
- **Tests.** `TestNoFormOfAnAmountHidesASplitAccount` tries 230 forms under four sets of flags. It and `TestATotalThatBothReadingsMayHaveSettlesNothing` failed without the fix.
- **Cost.** A memo or reference such as `12E4` needs quotes or a total wherever `124` did. 246 variants of four ordinary files gave the same results before and after.
- **Not covered.** A number beside any other word, as in `75 euros` or `2 chairs`, is text: no flag makes it an amount.
