# sheriffs-6: a refused `tally resume --notary` had replaced the notaries

**Found by** a model tester of the notaries' fixes.

**How it showed.** After a power cut two notaries stayed down. The command refused for lack of `--old-host-off`, and the old notaries' return then no longer ended the outage.

**Cause.** A voter whose start waited for its notary could not be examined, so the appointments came first.

**Fix.** Such a voter judges its disk by all but the notary's word, and writes nothing. The command calls the whole roll first. It also checks first that each voter reaches its new notary, that none is named twice, and that those which stay answer.

**Test.** `TestAResumeJudgesDisksAndNotariesBeforeItAppointsAny` in `internal/ops/operator`.

**Cost.** A start replays its journal twice in memory. Beside a waiting voter of the fifth release, only the witnesses' attendance can be checked first.
