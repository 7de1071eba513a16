# masons-1: the room kept for snapshots stopped the log for good

**Found by** a model tester that tried the fixes made since e0dc65d7, on real processes. The fix of [strain-5](strain-5.md) brought it, and no release has it.

**How it showed.** All three voters stood under `disk_full` with 23 MiB free and a healthy archive.

**Cause.** The log waited for retention, which was waiting for more log, to finish a pack.

**Fix.** The log waits at most 10 s for each step of pruning, and then takes the room. A first try, which waited only for snapshots in whole packs, still stood still just past the pack's end.

That left a pause of 10 s before each prune. Now the log waits only for a snapshot whose pack is whole and agreed, and that no loan holds back.

**Test.** `TestTheLogDoesNotWaitForGoodForRetentionThatStandsStill` and `TestTheLogDoesNotWaitForAPruneThatNeedsMoreLog` fail without the fixes.

**Cost.** On a nearly full disk the log waits while a prune is under way. With an archive that takes over 10 s for one step, strain-5 can come back.
