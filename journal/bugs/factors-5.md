# factors-5: a comma in an ignored cell still moved the amount

**Found by** a model tester that tried the fixes made since e0dc65d7, on real processes.

**How it showed.** Before the amount and an empty memo, `12,50` hours paid 50, a deduction of `-1,350` paid 350, and `Smith, John` paid the hours.

**Cause.** An ignored cell was joined only if it could be an amount of this file.

**Fix.** It may also be negative, or have two decimal places. A memo, a reference or ignored text is joined too (`doubtCommas`), and the row is refused if it then pays otherwise.
A comma straight between a word and a number still ends its cell: `Smith,1200,417` is how most files look.

**Test.** `TestAnAmountThatItsCommaHasSplitIsNeverPaidInPart` and `TestTextThatItsCommaHasSplitMovesNoNumberIntoAPayment` fail without the fix.

**Cost.** A comma-separated row needs a total or quotes if only numbers follow two cells of text, or text that ends in a number.
