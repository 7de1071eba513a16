# clocks-2: after a time with no queries, every voter refused them for long

**Found by** a model tester of the fixes to state and time.

**How it showed.** After one query and then 1,500 commands of 20 ms, all three voters were "busy" for 31 s, with no alarm.

**Cause.** A voter's copy for queries replayed every entry since the last query, although it had the newest checkpoint in hand.

**Fix.** It replays only for about as long as a restore would take, at least 100 ms, and then restores that checkpoint.

**Test.** `TestAQueryAfterALongPauseDoesNotWaitForAReplay` in `internal/replica`.

**Cost.** One reading of the clock for each entry that the copy replays before the checkpoint, not measured. A query still waits for a restore, and for the commands since the newest checkpoint.
