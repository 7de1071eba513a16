# tellers-5: an unquoted `1,105` paid another account

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** Under `from,amount,to,reference,memo`, the row `100,1,105,101,INV-2` paid 1 to account 105. A mandate of `1,500` became 1, and `1.200,50` lost its cents.

**Cause.** The reader took any filled account for proof that no cell had shifted, and looked only at plain digits in the column `amount`.

**Fix.** `doubtNumbers` joins the cells of each column of amounts, and asks the ordinary decoder whether the row is still a command. That also ends two cases that nobody had reported: `12,5`, and an amount after a Windows-1252 currency sign. One reading is not tried: that a date with separators in the column `date` is really the reference. It would refuse every ordinary file with short numeric references.

**Test.** `TestAnAmountThatItsCommaHasSplitIsNeverPaidInPart` fails on e0dc65d7.

**Cost.** Some true rows are doubted, until a total or quotes settle them.
