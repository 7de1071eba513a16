# gauges-2: ids could not be borrowed for a snapshot that lay early in the window

**Found by** a model tester of the fixes to voters that return by a snapshot.

**How it showed.** With an old snapshot and reads of 6 ms, both loans timed out again and again.

**Cause.** The lender also read all ids after the snapshot, and sent no frame meanwhile.

**Fix.** The listing ends at the snapshot.

**Test.** `TestALenderReadsNoIDsAfterTheSnapshot` in `internal/replica`. The tester's script no longer shows a failed loan or `ids_missing`, but still fails its limit of 45 s: the voter then copies 900,000 entries from the two slowed voters, at 7,000 a second.

**Cost.** None.
