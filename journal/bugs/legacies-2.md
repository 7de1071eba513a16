# legacies-2: a pruned thin learner and an archive with no seals gave no successor

**Found by** a model tester of the successor's recent fixes.

**How it showed.** The archive had every pack. `found` asked for `--from 0` after that was done, and inherited nothing.

**Cause.** It read packs only under a seal.

**Fix.** A thin learner's file also has the result tree's peaks at its start. With no full survivor, or one that is behind ([janitors-2](janitors-2.md)), `found` reads the packs before that start against both trees, of which the learner's certificate proves the entries'. If that fails, it names the object.

**Test.** `TestAPrunedThinLearnerProvesAnArchiveThatHasNoSeals` in `internal/ops/successor`. The tester's script passes too.

**Cost.** A new field in the file, and one more reading of the unsealed packs. Unsealed packs past the learner's end are still not inherited, since nothing proves them.
