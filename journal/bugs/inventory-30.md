# inventory-30: a forgotten reference was booked again with a later date, or none

**Ended in version 6 of the ledger.** Every unknown reference of an owner with lost texts is `too_old`, until `tally upgrade finish` has logged those texts as spent (`ledger/lost_texts.go`, `TestAReferenceThatAnEarlierVersionForgotIsNotBookedAgain`).
With `dated` at 0 nobody is marked, and the date is part of the reference: bounded memory cannot tell every old text from a new one. The notes below are of version 5.

- **Found by** a model tester.
- **How it showed.** With `references=128`, two bills were each paid twice.
- **Cause.** Only the owner's newest forgotten date stood in for its forgotten references.
- **Fix.** Version 5 keeps 12 bytes of each forgotten key for good (`ledger/spent.go`). Room for that is taken at the booking, so past the bound `dated` a new reference is `full`, and none is dropped.
  The state holds nothing of references that were forgotten earlier, or while the bound was lifted. Their owner is marked: its undated references by hand are `too_old`, and a run must have compared its lines with the histories, which have the texts.
- **Still open** for such a text that is sent by hand with a later date. To the ledger that is any new payment, so refusing it would refuse all that owner's references for good.
  Not tried: to read the old texts from the archive and log their hashes. `TestAReferenceThatVersion4ForgotIsNotBookedAgain` is expected to fail.
- **Test.** `TestAForgottenReferenceIsNotBookedUnderAnotherDate` and `TestAReferenceIsBookedOnceHoweverManyAreForgotten`.
  `TestAReferenceThatWasForgottenWithoutItsHashIsNotBookedWithoutADate` and `TestAReferenceThatWasForgottenWithoutItsHashIsFoundInTheHistory` failed without the mark.
- **Cost.** A marked owner must date its references by hand for good, and its files read histories. 16 bytes and an index cell for each. A text can no longer be used again after 90 days. An owner is stopped after about 33 million dated references, which is a quarter of an hour at 40,000 a second, until the operator raises or lifts the bound. To do without one needs keys on disk.
