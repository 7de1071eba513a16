# checker-2: three troubles with the checker's traps

Found by long runs of `tally-check` and `tally-sim plant`, and looked into by a model. The third is not settled.

## `first-day` had no disk for a voter that was swapped in

- **How it showed.** Seed 250185268758 failed with `open .../b13/first-day: no such file or directory`.
- **Cause.** The rig keeps the first-day disks when it founds a successor. Faults follow, and one swapped b8 for b13. The trap then restored the present voters.
- **Fix.** It restores the successor's first voters. One that was swapped out returns, and the present holder of its seat stays down. No fault is drawn less often.
- **Checked** with swaps forced just before the trap: of each seat at seed 3, and of all three at seeds 9 and 15 (which has a survivor). All passed. The first seed was not rerun, and no test forces such a swap.
- **Cost.** After a swap the trap proves less, since a notary refuses a retired voter before any witness is needed.

## `give-up` does not catch "count a range that was given up"

- **How it showed.** `plant` said MISSED. The schedule passed again with that bug when the checker never stalled, so it was not load.
- **Cause,** from the code alone. Only a thin node, or one whose log starts inside a pack, comes to the planted verdict. The trap's full learner finds the pack missing in a listing first, and saves it.
- **Change.** The bug's catcher is now `TestAThinFollowerKeepsItsLastCopyOfWhatIsGivenUp`, which was seen to fail with it and pass without.
- **Left.** The trap still runs, but no planted bug shows that it can fail. A wider one (every node reads back in place of comparing) stopped the cluster before the trap.

## `old-notaries` once got no answer

- **How it showed.** With "pass over a witness's certificate" planted, seed 5 used up the trap's two minutes, and a command to voter a had no answer. `plant` stopped there, so the two bugs after it were not tried.
- **No later fix hides the bug.** In a rerun it was caught: `tally resume started the log on restored disks`. Without it the schedule passed three times of three.
- **Not settled.** The trap saves commands only after the runbook "Lose two notaries" and before any disk goes back. So the time ran out before the fork was tried. The host was overloaded, but the checker noted no stall of its own, and `plant` deleted the logs. It may be load, the planted bug, or a real stop after that runbook.
