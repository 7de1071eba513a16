# gauges-2: ids could not be borrowed for a snapshot that lay early in the window

**Found by** a model tester of the fixes to voters that return by a snapshot.

**How it showed.** With an old snapshot and reads of 6 ms, both loans timed out again and again.

**Cause.** The lender also read all ids after the snapshot, and sent no frame meanwhile.

**Fix.** The listing ends at the snapshot.

**Test.** The tester's script, on real processes. The project has no test of its own for this.

**Cost.** None.
