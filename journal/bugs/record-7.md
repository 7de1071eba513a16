# record-7: a voter that was replaced while its disk was full kept its signing key

- **Found by** a model tester of the system as its clients see it.
- **How it showed.** It never retired, and exited at every start.
- **Cause.** Erasing waited for the voter to stop, which waited for room, and then it wrote a new file.
- **Fix.** The keys are erased as soon as the notice verifies, by writing over the file in place. None is saved afterwards.
- **Test.** `TestErasingTheKeysNeedsNoRoomAndIsForGood` in `internal/voter`. It needs the new call, so the failure on the old code was seen with the tester's script.
- **Cost.** None.
