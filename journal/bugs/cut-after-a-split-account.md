# cut-after-a-split-account: a file that was cut before its last amount paid the wrong account

- **Found by** a model, at two of 39 further seeds of the careless typist, and then by cutting each typed row at every byte.
- **How it showed.** `R,100,101,500,500` meant 500 to account 101,500. Cut after the first 500, it paid 500 to account 101, and the total agreed.
  The same search found that `rest of 2,500` in a memo could push `500` into the place of the reference, in a whole file.
- **Cause.** A second reading had to hold an amount. And only a comma with a space could move a reference.
- **Fix.** A last row with no line end is also read as the start of a longer one. To refuse every such row would refuse `R,1,2,500`, so the reading counts only if its accounts are in the ledger.
  A grouped number after a word counts as one text.
- **Tests.** `TestALastRowIsRefusedIfItCouldBeTheStartOfOneWithOtherAccountsThatExist` and `TestARowIsRefusedOnlyForAnotherReadingWithTheSameTotal`.
