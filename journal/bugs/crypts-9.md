# crypts-9: a stale note made `found` refuse a pruned backup

**Found by** a model tester of the changes to storage and the archive.

**How it showed.** A backup was restored into a folder whose note named the archive's old place. `fence` looked only there, and `found` advised a give-up.

**Cause.** The check of a pruned survivor went by the note alone, which outlasts a restore.

**Fix.** If the noted place lacks the entries and the logged one has them, the survivor names the logged one, and reports the other beside it if that can be read.

**Test.** `TestAPrunedSurvivorWithAStaleNoteGoesByItsLog` in `internal/ops/successor`.

**Cost.** None.
