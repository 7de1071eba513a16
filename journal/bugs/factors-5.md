# factors-5: a comma in an ignored cell still moved the amount

**Found by** a model tester that tried this round's fixes, on real processes.

**How it showed.** Before the amount and an empty memo, `12,50` hours paid 50, a deduction of `-1,350` paid 350, and `Smith, John` paid the hours.

**Cause.** An ignored cell was joined only if it could be an amount of this file.

**Fix.** It may also be negative, or have two decimal places.

**Still open.** Text with an unquoted comma is not joined. A control total catches it.

**Test.** `TestAnAmountThatItsCommaHasSplitIsNeverPaidInPart` fails without the fix.

**Cost.** None.
