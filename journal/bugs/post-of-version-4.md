# post-of-version-4: a file paid a post of version 4 again

- **Found by** a model's review, before any release had it.
- **How it showed.** Once all of an owner's references were in runs, the ledger denied that it could have held, no history was read, and an equal line with no reference was paid.
- **Fix.** No line without a reference is paid, and no sender asks which histories to read. See [the design](../files-by-reference.md).
- **Test.** `TestAPostOfVersion4IsNotPaidAgainOnceItsOwnersReferencesAreInRuns`.
