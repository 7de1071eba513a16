# wheelers-2: a voter that jumped to a snapshot before its first core erased its key

**Found by** a model tester of the fix of [wheelers-1](wheelers-1.md), which had made it far likelier: 3 of 3 runs with a late notary, and 1 of 2 without.

**How it showed.** A voter with no state, whose journal was ahead of its log, took a peer's snapshot as it started. It then gave up its key, and with the third voter down the log stopped. Nothing was lost.

**Cause.** That of [quorists-2](quorists-2.md). A log that has just moved to a snapshot gives no origin, so the voter took its own journaled signature for a forgotten one.

**Fix.** A voter that opens with no state notes its origin then, before the replica runs. A voter that is killed between the jump and its next block still has none at its next start, and may be readmitted needlessly.

**Tests.** `TestAJumpBeforeTheFirstCoreLeavesAVoterWhatItsJournalHeld` fails without the fix and passes with it, and still demands that a later signature counts as forgotten. The tester's script passed 3 of 3 runs, and those of wheelers-1 still pass.

**Cost.** Such a start reads its journal once more.
