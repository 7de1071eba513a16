# storage-3: voters pruned entries whose object in the archive was damaged

**Found by** a model tester of storage, the archive, backup and audit.

**How it showed.** A part was emptied while all three voters held its entries. They pruned them with no alarm.

**Cause.** Bytes were compared only when a pack was saved. The check before a prune counted names, and passed over a damaged head.

**Fix.** A node that keeps the archive builds each pack again just before it drops it, compares and mends, and then checks the label. A damaged head counts as vanished, and a save that cannot join the pack before steps back to it.

**Test.** `TestWhatIsSpoiltBeforeItIsPrunedIsSavedAgain` in `internal/storage/store`. `TestNoPaymentIsLostToAnyRunOfFaultsOfTheArchiveAndTheLog` in `internal/testing/oldcluster` mixes this with other faults on real processes.

**Cost.** A voter reads and hashes each entry once more, and reads a folder's objects or sends S3 a HEAD for each. Not measured.
