# scions-3: a node could not mend an entry whose attachment a successor had given up

Partly fixed: damage in the attachment itself still stops that node.

**Found by** a model tester of the successor and restore.

**How it showed.** A full learner that had such an attachment joined. One bit of the entry's id flipped, and it raised `disk_damaged` and served no balance.

**Cause.** A repair needs a copy of the same length, and the peers have only the thin entry.

**Fix.** The node completes the thin copy with its own attachment, if that has the right hash.

**Why the rest stays.** Nobody has those bytes, and the store mends in place, so a thin entry does not fit. Rewriting a log around one entry is much machinery for a stop
of one node, which an empty folder ends. Nothing wrong is served.

**Test.** `TestANodeMendsAnEntryWhoseAttachmentItAloneHas` in `internal/ops/successor`. `TestANodeGoesOnWithoutADamagedAttachmentThatWasGivenUp` is expected to fail.

**Cost.** One more read in a repair from a thin copy.
