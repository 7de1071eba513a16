# keepers-12: a start on a nearly full disk split the log that it set aside

**Found by** a model tester of the operator's tools.

**How it showed.** The first try moved the later files, and found no room for the checkpoints. The alarm named a later try's folder, from which the documented recovery gave 6,730 of 8,216 entries.

**Cause.** Files were moved before the copies that need room were made, and each try takes a new folder.

**Fix.** The copies come first. A try that fails at them has moved nothing, and removes its folder. A crash among the moves can still split the files, and deletes none.

**Test.** `TestAStartThatRunsOutOfRoomDoesNotSplitWhatItSetsAside` in `internal/storage/store`.

**Cost.** None.
