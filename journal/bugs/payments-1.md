# payments-1: a booked payment was said not to exist once its reference's text was used again

- **Found by** a model tester, on the fixes to payments and bulk files.
- **How it showed.** INV-1 was booked, forgotten, and booked again under a later date. `tally find reference` with the first date exited 4, and a repeat of the first payment was `reference_reused`.
- **Cause.** A remembered text was answered without comparing the date with the floor.
- **Fix.** At or below the floor, only the remembered booking itself is a definite answer. Any other look-up is `unknown`, and any other command `too_old`. The checker's model follows.
- **Test.** `TestAForgottenReferenceIsUnknownThoughItsTextIsUsedAgain`.
- **Cost.** The repeat's code needs version 3. Another command under a text and date that are remembered, and at the floor, is `too_old` too: the row does not hold the date.
