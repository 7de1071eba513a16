# scions-3: a node could not mend an entry whose attachment a successor had given up

**Found by** a model tester of the successor and restore.

**How it showed.** A full learner that had such an attachment joined. One bit of the entry flipped, and it raised `disk_damaged` and served no balance.

**Cause.** A repair needs a copy of the same length, and the peers have only the thin entry.

**Fix.** The node completes the thin copy with its own attachment, if that has the right hash. Otherwise it keeps the thin entry in `log/*.withheld`, and serves that for as long as the full one is unsound. The damaged bytes stay as they are.

**Test.** `TestANodeMendsAnEntryWhoseAttachmentItAloneHas` and `TestANodeGoesOnWithoutADamagedAttachmentThatWasGivenUp` in `internal/ops/successor`. The second was an expected failure.

**Cost.** A tile with such entries is read one entry at a time. A rebuild of the whole index still stops at the damage, and copies the rest from peers.
