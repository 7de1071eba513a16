# crypts-2: after a give-up, `tally replace` called the last copy not needed

**Found by** a model tester of the changes to storage and the archive.

**How it showed.** The archive was lost, and a range given up. The retired voter held part of it, had saved nothing, and the command let its disk go.

**Cause.** A node saved its part of a given-up range only at a prune, which a retired voter never reaches. `replace` took the lack of an alarm for a whole archive, though a give-up clears alarms too.

**Fix.** A node that keeps the archive lists what was given up at each check, and saves its part at once. Voters report the end of those ranges, and `replace` says to keep a disk whose log may start before it.

**Test.** `TestAKeeperSavesItsPartOfWhatIsGivenUpWithoutAPrune` in `internal/storage/store`, and `TestAnOutgoingVotersDiskIsKeptAfterAGiveUp` in `internal/testing/oldcluster`.

**Cost.** One more listing every five seconds, and a field in the status. A repeated `replace`, or one of a dead voter, says to keep the disk after any give-up. A node without `retain` compares its log from such a range on after each start.
