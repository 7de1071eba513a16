# payments-1: a booked payment was said not to exist once its reference's text was used again

- **Found by** a model tester, on the fixes to payments and bulk files.
- **How it showed.** INV-1 was booked, forgotten, and booked again under a later date. `tally find reference` with the first date exited 4, and a repeat of the first payment was `reference_reused`.
- **Cause.** A remembered text was answered without comparing the date with the floor.
- **Fix.** At or below the floor, only the remembered booking itself is a definite answer. Any other look-up is `unknown`, and any other command `too_old`. The checker's model follows.
- **Test.** `TestAForgottenReferenceIsUnknownThoughItsTextIsUsedAgain`.
- **Cost.** The repeat's code needs version 3. Another command under a text and date that are remembered, and at the floor, is `too_old` too: the row does not hold the date.

# A later bug of this name: a search that was cut short passed for one that found nothing

- **Found by** a model tester.
- **How it showed.** After an upgrade, line 2,101 of 2,500 repeated a payment by hand. inventory-3, 4, 29 and 55 are the same with a long or denied history, or a slow archive.
- **Cause.** The search stopped at 1,000 accounts, 100,000 movements or half the timeout, and the run went on.
- **Fix.** Both sides are read in growing turns until one is whole (`histories.go`). Otherwise nothing is sent, and the lines are listed. A run says how far it has compared, and version 5 refuses a gap. `--checked-before` skips the search and waives no note.
- **Test.** `TestAListOfPaidLinesIsWholeHoweverManyAccountsAFileHas`, `TestAnArchiveThatHangsHasNothingSent` and `TestALineWhoseAccountsAreBothDeniedIsNamedAndItsFlagWaivesNoNote` failed without the fix. The unchanged script and its control pass.
- **Cost.** Each new file reads the whole stretch without notes: 16 s for a payer with about a million movements. A sender that may read neither account needs the flag. An earlier sender needs a waiver once any note is missing.
