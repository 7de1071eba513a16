# posts-beside-old-lines: every post in a batch was `too_old` for some owners

- **Found by** a model's review of the merged ledger, with a test. No release had it.
- **How it showed.** The owner had sent a file under version 2 or 3, and had references on disk. Each line that posted a standing hold failed, on every retry.
- **Cause.** Two changes that merged cleanly did not meet. The voter searched for the contents of the post, and the ledger looked for those of the transfer that it pays, which no voter can know.
- **Fix.** Version 6 does not compare a post with the lines of those versions.
- **Tests.** `TestAnOwnerThatSentAFileUnderVersion3CanPostInABatchOnceItHasRunsOnDisk` and `TestRunsOnDiskChangeNoResult` failed without it.

The same review found that with `dated` at 0 a move to a run marked its owner as having lost texts (`TestAReferenceThatMovesToARunIsNotTakenForLost`), and that the status gave version 6's default bounds under version 5 (`TestTheDefaultBoundsAreThoseOfTheVersionAndTheHost`).
