# granaries-1: one pack that a node could not save kept it from saving any later last copy

**Found by** a model tester of the newest fixes of storage.

**How it showed.** A learner had been thin during pack 0, which was lost and given up. The archive then lost pack 2, which only that learner held, whole. It never saved that. Nor did it after a restart with a flipped bit in its pack 0.

**Cause.** Saving goes in order, and stops at the first pack that fails. Since the fix of [stewards-5](stewards-5.md) a learner's help does not lapse while it holds a lost pack, so it stayed at that pack for good.
The flipped bit had a second cause. The learner's replay needs the damaged entry, so it had no state. It then knew neither the voters' findings nor how far its results were agreed.

**Fix.** While saving stands at a pack whose own copy is thin or damaged, the node makes passes through the rest of its log, and saves what the archive lacks. They are no finding, so nothing is pruned by them.
To move the finding past the pack would have had a voter's next check miss it, and stop all pruning in spite of the give-up.
`archive_failing` stays, since the node has all that is left of the pack. Its advice now says so.

A full node with no state makes the same passes unasked. It saves only results that it can show to be the agreed ones: those up to its snapshot, up to the last head in the archive that matches both of its trees,
or up to the size in `agreed`, a file that a full learner now keeps. Packs past all three stay in its folder, since wrong results in the archive would stop every other node's saving.

**Test.** `TestAPackThatANodeCannotSaveKeepsItFromSavingNoOther` and `TestALearnerWithNoStateSavesItsLastCopies` in `internal/storage/store`.
On real processes, a learner with `state_missing` saved pack 2, with and without `agreed`, and the audit passed it. The build before saved nothing in 40 s.

**Cost.** Such a node reads the end of each later head again and again, for at most a tenth of its time. A full learner with an archive syncs 72 bytes at most every five seconds. Not measured.
