# joggers-2: a rerun with `--in-order` listed booked lines as unsaved

- **Found by** a model tester of the fixes of runners' finds.
- **How it showed.** The first of 30 lines had an expired id, so the run booked the other 29 and stopped. A rerun with `--in-order` listed all 30 as `unsaved`.
- **Cause.** A run took the lines that it had not reached for unsaved, unless it stopped at an unknown outcome ([runners-6](runners-6.md)). But an earlier run may have had other waves. The same held after a clash, and for later chunks that a successor cannot tell it has inherited.
- **Fix.** Before it stops, a run looks up the recorded ids of the chunk's other lines, and counts those in the log as done. A recorded line is `unsaved` only if the log lacks its id. With no answer, or in a later chunk, it is in doubt.
- **Tried before.** Doubting all of them left a bill unpaid in `TestAClerkWhoFollowsTheAdvicePaysEachBillOnce`.
- **Test.** `TestLinesBookedAfterOneThatCannotBeSavedAreNotCalledUnsavedByARunInOrder` and `TestLinesOfALaterChunkWithIDsOfTheirOwnAreNotCalledUnsaved` in `internal/ops/cli`.
- **Cost.** A rerun that stops makes up to 4,095 lookups, 32 at a time. Not measured. If pruned voters cannot answer one, it exits 5 with lines in doubt.
