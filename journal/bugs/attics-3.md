# attics-3: packs that were saved again after a give-up were not watched

Partly fixed: such a pack is watched only while a running full node holds it. Once all have pruned it, its loss raises no alarm.

**Found by** a model tester of the newest fixes of storage and the archive.

**How it showed.** A range was given up that included packs which the voters held. They saved those again, and the packs vanished once more. No alarm was raised, and nobody saved them.
A wiped voter then stayed not ready, with no advice, until another voter was restarted or pruned them.

**Cause.** `Check` passes over what was given up, and `noteGaps` has a gap saved once in each process.

**Fix.** With each group that it checks, a keeper lists its own part of the gaps, and treats what is missing as any other loss. Full learners watch theirs too (stewards-5).

**Why the rest stays.** Nothing records that a pack was saved again, and the archive can delete no give-up. An alarm would need such a record, and a second give-up that outranks it, or pruning
would stop for good. That change of format was sketched, and not tried. A record in memory alone would end at the next restart.

**Test.** `TestWhatWasSavedAgainAfterAGiveUpIsSavedOnceMoreIfItVanishes` in `internal/storage/store`. `TestTheLossOfAGivenUpPackThatWasSavedAgainAndPrunedRaisesAnAlarm` there is expected to fail.

**Cost.** One more listing and one head for each gap that a keeper holds in a group that it checks. Not measured.
