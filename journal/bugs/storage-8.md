# storage-8: once a pruned pack was lost for good, no node pruned again

**Found by** a model tester of storage, the archive, backup and audit.

**How it showed.** A new archive stayed empty, and the disks filled.

**Cause.** A pack could be saved only after the one before it, and nothing ended a loss.

**Fix.** `tally archive give-up` records a range as lost, and the alarm names the range. Nodes then save from a stand-in summary, and proofs take a lost subtree's hash from a later head. The word is an object in the archive and no fact, so it works with a stopped log and under every version of the rules. The reproducer was rerun as a copy with that one step added.

**Test.** `TestANewArchiveIsUsedOnceWhatWasLostIsGivenUp` in `internal/storage/store`.

**Cost.** New objects under `given-up/`. Older builds ignore them, and go on reporting the loss.
