# attics-3: packs that were saved again after a give-up were not watched

**Found by** a model tester of the newest fixes of storage and the archive.

**How it showed.** A range was given up that included packs which the voters held. They saved those again, and the packs vanished once more. No alarm was raised, and nobody saved them.
A wiped voter then stayed not ready, with no advice, until another voter was restarted or pruned them.

**Cause.** `Check` passed over what was given up, and `noteGaps` has a gap saved once in each process. Nothing recorded that a pack was whole again.

**Fix.** With each group that it checks, a keeper lists its own part of the gaps, and treats what is missing as any other loss. Full learners watch theirs too (stewards-5).

For the time after all have pruned, a keeper writes a mark under `regained/` for each given-up pack that it finds whole, at its checks and before it prunes. `Check` misses a marked pack like any other.
Nodes delete nothing, so a mark names the number of give-ups that covered its pack, and the next give-up ends it. The same range can now be given up twice. What is still whole is then marked anew.
A failed mark stops no pruning, since a learner that keeps an archive may have no right to write. A pack that only a learner saves is marked at the voters' next checks of its group, 32 packs at each.

**Test.** `TestWhatWasSavedAgainAfterAGiveUpIsSavedOnceMoreIfItVanishes` and `TestTheLossOfAGivenUpPackThatWasSavedAgainAndPrunedRaisesAnAlarm` in `internal/storage/store`.
On real processes the alarm came, a second give-up ended it, and pruning went on. The build before raised none.

**Cost.** A new kind of object. Once anything is given up, a check takes up to five more listings, one head for each gap that the keeper holds, and each head once for its mark. Not measured.
