# scions-4: a successor refused sound copies if only the archive showed the switch

**Found by** a model tester of the successor and restore.

**How it showed.** The founding was on a backup from before `tally upgrade finish`, and the archive. A later backup was then called damaged, and a later learner could not join, as in [stewards-3](stewards-3.md).

**Cause.** `found` took the rules in force from the survivors' files alone.

**Fix.** It also takes them from the archive's entries that it inherits.

**Test.** `TestACopyIsInheritedThoughOnlyTheArchiveShowsTheSwitch` in `internal/ops/successor`.

**Cost.** None known.
