# gauges-3: one file whose sync hung raised no `disk_stuck`

**Found by** a model tester of the fixes to voters that return by a snapshot, by reading.

**How it showed.** In a unit test only: a sync hangs while others return, and no alarm is raised.

**Cause.** All syncs shared one clock, which any return reset.

**Fix.** Each is timed by itself.

**Test.** `TestSyncsThatReturnHideNoneThatHangs` in `internal/storage/store`.

**Cost.** The time spent waiting behind another sync counts, so a disk that takes over 3 s for each may raise the alarm too.
