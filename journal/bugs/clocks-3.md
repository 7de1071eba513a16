# clocks-3: SIGTERM did not end a node until its replay was over

**Found by** a model tester of the fixes to state and time.

**How it showed.** A voter that had 1,500 commands of 20 ms to replay ran on for 30 s after the signal.

**Cause.** No replay looked at a context: not that of a start, of a rebuild, or of the copy for queries.

**Fix.** Each ends after the entry in hand. A node that is stopped while it starts exits 0.

**Test.** `TestAStopEndsTheReplayAtAStart`, `TestAStopEndsARebuild` in `internal/replica`.

**Cost.** One atomic read for each replayed entry, not measured. A call of the machine's `Restore` is still waited for.
