# disks-1: a learner with no settings never mended its state's entries from the archive

**Found by** a model tester of disks, retention and the archive.

**How it showed.** One flipped bit in an entry that the voters had pruned stopped it for good.

**Cause.** The archive's place comes with the state, and the note of it was used only for a pruned log.

**Fix.** The note is also used while there are no facts.

**Test.** `TestALearnerWithNoSettingsMendsFromTheArchiveWhatItsStateNeeds` in `internal/testing/oldcluster`.

**Cost.** None.
