# shelves-5: a last copy that was set aside was never saved again, and held up later ones

**Found by** a model tester of the fixes to storage, the archive and restore.

**How it showed.** A learner took a snapshot while it had the last copy of a pack. It neither served nor saved that pack, raised `archive_failing` for good, and deleted no later set-aside log.

**Cause.** Retention only read the archive, and only for the oldest folder.

**Fix.** Each folder is reviewed by itself, also while a loss stops pruning. Packs that the archive lacks are saved from it, once its trees are proved to be a prefix of the node's, since wrong results may be why it was replaced. A folder with entries that cannot be saved stays, and `archive_incomplete` names it. An audit or a backup no longer takes such a folder's empty head for damage.

**Test.** `TestWhatTheArchiveLosesIsSavedAgainFromALogThatWasSetAside`, `TestALastCopyThatCannotBeSavedStaysAndHoldsUpNoOther` and `TestALogThatWasSetAsideWithOtherResultsIsNotSaved` in `internal/storage/store`.

**Cost.** While the archive is incomplete, a learner with such a folder lists the archive every few seconds, and may write to it.
