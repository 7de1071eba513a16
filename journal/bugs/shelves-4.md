# shelves-4: a learner dropped the last copy of a pack that had lost one of several parts

**Found by** a model tester of the fixes to storage, the archive and restore.

**How it showed.** One of a pack's two parts vanished after the voters had pruned it. A learner then pruned its own copy, or deleted the log that it had set aside, with no alarm.

**Cause.** A listing does not say how many parts a pack has. The check wanted one, and read only one head in each group, drawn at random.

**Fix.** Before anything is deleted on a listing, each pack's head is asked for its parts.

**Test.** `TestARangeIsNotFoundWhileAnyPackLacksOneOfItsParts` in `internal/storage/archive`.

**Cost.** Each pruning learner makes one more small read for each pack of 4,096 entries. Not measured.
