# tools-5: the logged archive never followed a move

**Found by** a model tester of the operator's tools.

**How it showed.** One voter dropped its setting after the old place had gone.

**Cause.** A voter logged nothing while its place was unidentified, so its seat still named the old one.

**Fix.** It logs that it no longer names the old place, reachable or not.

**Test.** `TestAVoterThatCannotReachItsPlaceStillLetsGoOfTheOldOne` in `internal/node/archivist`.

**Cost.** None.
