# cellars-7: a voter with no `retain` never saved a given-up range that starts at index 0

**Found by** a model tester of the fixes of storage and the archive.

**How it showed.** It held the whole log, and saved nothing after the give-up. No alarm stood.

**Cause.** Its progress was set back to 0, which also meant "not yet set", so it took the other voters' finding again.

**Fix.** It takes that finding only until its progress has been set back, and on the goroutine that sets it back.

**Test.** `TestAVoterThatKeepsItsWholeLogSavesAGivenUpRangeThatStartsAtZero` in `internal/storage/store`.

**Cost.** After such a give-up, that voter compares its whole log at each start, as it did from the start of any other range.
