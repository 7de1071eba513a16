# paid-lines-listed-as-unpaid: the advised way to finish an old batch paid lines twice

- **Found by** a model that left batches with no references half paid on 8b2565ed, and upgraded. It was never released.
- **How it showed.** `tally batch unpaid` listed paid lines, if it was given a name that had only been closed, as a mistyped one is, or one of two names that the file had been sent under.
  And `tally batch references` copied a half-paid file whole. With references, those lines were paid again.
- **Cause.** The list knew only the named batch. The copy asked about none.
- **Fix.** Both ask the ledger which batch has booked lines of this very file. The list is refused if that is another one, unless the named batch has waived it. The copy is refused while that batch is open.
  A finished or closed one cannot stop the copy, since an unchanged payroll is owed again each month. Nor can one that the command has no connection to.
- **Tests.** `TestLinesThatAnotherBatchHasPaidAreNotListedAsUnpaid` and `TestBatchesOfTheLastReleaseAreFinishedAfterTheUpgrade`.
