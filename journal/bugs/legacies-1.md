# legacies-1: with only thin learners, one bad bit in the archive dropped every later sealed entry

**Found by** a model tester of the successor's recent fixes.

**How it showed.** The learner had 5,042 entries, and the archive 20,480, with a bad bit in entry 2,056. `found` went on only with `--give-up 5042-20479`.

**Cause.** It read the archive once, before the survivors' files, and stopped at the first damage.

**Fix.** It returns to the archive whenever a file has taken it further, and carries the two in turn.

**Test.** `TestTheArchiveIsReadOnPastDamageThatAThinLearnerCovers` in `internal/ops/successor`. The tester's script passes too.

**Cost.** None.
