# swapped-references-of-legs: made references of legs followed their order

- **Found by** a model tester, at 02f908de (clearing-2).
- **How it showed.** Two `legs` lines in JSON Lines differed only in their last amounts. Exported in another order they swapped references, and one was paid twice.
- **Cause.** The command had a record of its own before its legs', so each leg was hashed with the amount before it. Equal CSV rows of different dates were numbered by their places too.
- **Fix.** That record is gone, and dates order equal rows. The old references are released, so `tally bulk` works out the other release's form of each, and refuses a line that is booked or waits under it. That needs the legs of a line in the same order, as the old references did.
- **Tests.** `TestLegsKeepTheirReferencesHoweverTheirFileIsSorted`, `TestEqualLinesOfDifferentDatesKeepTheirReferences` and `TestLegsThatTheSeventhReleaseGaveAReferenceAreNotPaidAgain`.
