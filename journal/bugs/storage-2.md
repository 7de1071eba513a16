# storage-2: a snapshot deleted a log that the archive lacked

**Found by** a model tester of storage, the archive, backup and audit.

**How it showed.** A learner with no retention came back after the archive had lost a pack, took a snapshot, and deleted the last copy.

**Cause.** `Install` dropped every entry, whatever retention would have done.

**Fix.** `Install` always moves the old log to `set-aside/`, with a note. Only retention deletes it, later, once the archive is seen to hold it. Checking before the jump was rejected: it can take hours, and the lender's log moves on meanwhile.

**Test.** `TestASnapshotSetsTheOldLogAsideUntilTheArchiveHasIt` in `internal/storage/store`.

**Cost.** The old log takes room until then, and for good without `retain`. A jump needs room for a copy of the newest files. A voter reads that log back from the archive once.
