# crypts-1: `found` dropped the voters' archive in silence if the survivor used another

**Found by** a model tester of the fixes to storage, the archive and backups.

**How it showed.** The surviving learner kept an archive of its own, or named the place from before a move. `fence` and `found` exited 0, and sealed payments were void.

**Cause.** A survivor reported one place, and the logged one came last.

**Fix.** It reports the logged place too, and `found` treats both alike. A survivor whose log ends before a move still knows only the old place.

**Test.** `TestASurvivorWithAnotherArchiveNamesTheClustersToo` in `internal/ops/successor`.

**Cost.** If nobody can read the logged place, `found` needs `--archive` or `--without-archive`.
