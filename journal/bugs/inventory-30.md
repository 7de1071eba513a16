# inventory-30: a forgotten reference was booked again with a later date, or none

- **Found by** a model tester.
- **How it showed.** With `references=128`, two bills were each paid twice.
- **Cause.** Only the owner's newest forgotten date stood in for its forgotten references.
- **Fix.** Partly fixed. Version 5 keeps 12 bytes of each forgotten key for good (`ledger/spent.go`), up to the owner's share of the bound `undated`. **Still open** beyond that, about 16 million by default, and for references forgotten earlier. Refusing references there would stop an owner at 40,000 a second within a quarter of an hour, so the rest needs keys on disk.
- **Test.** `TestAForgottenReferenceIsNotBookedUnderAnotherDate`. The unchanged script and its control pass.
- **Cost.** 16 bytes and an index cell for each. A text can no longer be used again after 90 days.
