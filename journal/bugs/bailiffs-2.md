# bailiffs-2: a start waited for a wiped voter to copy the log

**Found by** a model tester of the fixes to starts and resumes.

**How it showed.** The power failed while a wiped voter copied 60 MB over a slow link. Nothing was saved until it had finished.

**Cause.** It compared its notary's reach with the key that its own, early, log listed.

**Fix.** It takes the newest membership that a peer proves.

**Test.** `TestAnUnattendedStartDoesNotWaitForAnEmptyDiskToReachItsLastKey` in `internal/testing/sim`.

**Cost.** None. A voter must still copy the log up to where it and its peers got their seats.
