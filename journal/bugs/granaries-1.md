# granaries-1: one pack that a node could not save kept it from saving any later last copy

Partly fixed: a learner whose replay stops at the damaged entry still saves nothing.

**Found by** a model tester of the newest fixes of storage.

**How it showed.** A learner had been thin during pack 0, which was lost and given up. The archive then lost pack 2, which only that learner held, whole. It never saved that. Nor did it after a restart with a flipped bit in its pack 0.

**Cause.** Saving goes in order, and stops at the first pack that fails. Since the fix of [stewards-5](stewards-5.md) a learner's help does not lapse while it holds a lost pack, so it stayed at that pack for good.

**Fix.** While saving stands at a pack whose own copy is thin or damaged, the node makes passes through the rest of its log, and saves what the archive lacks. They are no finding, so nothing is pruned by them.
To move the finding past the pack would have had a voter's next check miss it, and stop all pruning in spite of the give-up.
`archive_failing` stays, since the node has all that is left of the pack. Its advice now says so.

**Open.** The case with the flipped bit still fails, for another cause. The learner's replay needs the damaged entry, so it has no state. It then knows neither the voters' findings nor how far its results are agreed, and saves nothing.
That cause was found too late for an attempt.

**Test.** `TestAPackThatANodeCannotSaveKeepsItFromSavingNoOther` in `internal/storage/store`. `TestALearnerWithNoStateSavesItsLastCopies` there is expected to fail.

**Cost.** Such a node reads the end of each later head again and again, for at most a tenth of its time.
