# coopers-4: after a give-up, some nodes never pruned again

**Found by** a model tester, on real processes. The fix of review-2 brought it, and no release has it.

**How it showed.** A thin learner, and a voter whose log started inside the lost pack, stood under `archive_failing` for good.

**Cause.** They had the last copy of part of a pack. The archive takes only whole ones, and a log is pruned in order.

**Fix.** The rule now says to set such entries aside. The node copies just them into a small log in `set-aside/`, and prunes on. It serves them from there, as [inventory-37](inventory-37.md) describes. Setting the log's own files aside would have freed no room.

A model tester then filled the disk before the give-up, so that the copy had no room. Such a node now stops its log early while the archive is in doubt or fails. The tester's script waits for a disk with no byte free, so it passed as a copy that waits for `disk_full`. The tester also found that `tally audit` called the folder bad for having no snapshot. It now checks the entries, and is incomplete.

**Test.** `TestAThinLogThatALossHasStoppedHasRoomToSetItsPartAside`, `TestALogThatStartsInsideAGivenUpPackPrunesOnAndServesItsPart` and `TestAThinFollowerKeepsItsLastCopyOfWhatIsGivenUp` in `internal/retention`.

**Cost.** A disk that something else has filled needs room for the copy. Those entries are no longer found by id, and the node raises `archive_incomplete` until the folder is moved.
