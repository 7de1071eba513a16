# scions-2: an old gap in the archive still stopped a successor

**Found by** a model tester of the successor and restore.

**How it showed.** A lost archive was given up, and six horizons later a successor was founded on a pruned learner. Its voters raised `ids_missing` and never voted.

**Cause.** The fix of [giveup-2](giveup-2.md) passed over seals past the snapshot, and after a give-up the only seal is often there.

**Fix.** Such a seal counts too, once it is proved to continue the snapshot's log.

**Test.** `TestASealPastASnapshotShowsThatWhatWasGivenUpHadNoRecentIDs` in `internal/storage/archive`.

**Cost.** A few more heads are read. Not measured.
