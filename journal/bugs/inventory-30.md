# inventory-30: a forgotten reference was booked again with a later date, or none

- **Found by** a model tester.
- **How it showed.** With `references=128`, two bills were each paid twice.
- **Cause.** Only the owner's newest forgotten date stood in for its forgotten references.
- **Fix.** Version 5 keeps 12 bytes of each forgotten key for good (`ledger/spent.go`). Room for that is taken at the booking, so past the bound `dated` a new reference is `full`, and none is dropped. **Still open** for references that were forgotten earlier: the state holds nothing of them.
- **Test.** `TestAForgottenReferenceIsNotBookedUnderAnotherDate` and `TestAReferenceIsBookedOnceHoweverManyAreForgotten`.
- **Cost.** 16 bytes and an index cell for each. A text can no longer be used again after 90 days. An owner is stopped after about 33 million dated references, which is a quarter of an hour at 40,000 a second, until the operator raises or lifts the bound. To do without one needs keys on disk.
