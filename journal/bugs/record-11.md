# record-11: a few reads of a hung archive used up a user's turns

**Found by** a model tester of clients' recorded requests against the promises.

**How it showed.** Six old histories made all of that user's histories fail.

**Cause.** That of [reports-13](reports-13.md): each kept its turn for ever.

**Fix.** The same. They now end within about 15 s.

**Test.** `TestAHungFolderKeepsNoCallerAndFewThreads` in `internal/storage/archive/bucket`.

**Cost.** None.
