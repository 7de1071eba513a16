# attics-3: packs that were saved again after a give-up are not watched

Open: there was no time for a safe fix, and none was tried.

**Found by** a model tester of the newest fixes of storage and the archive.

**How it showed.** A range was given up that included packs which the voters held. They saved those again, and the packs vanished once more. No alarm was raised, and nobody saved them.
A wiped voter then stayed not ready, with no advice, until another voter was restarted or pruned them.

**Cause.** `Check` passes over what was given up, and `noteGaps` has a gap saved once in each process. What `findHeld` misses raises no alarm.

**A fix** would have each keeper check its own part of every gap in turn. A node still compares those packs before it prunes them.

**Test.** `TestWhatWasSavedAgainAfterAGiveUpIsSavedOnceMoreIfItVanishes` in `internal/storage/store` is expected to fail.
