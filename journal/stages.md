# Timing a command by stage

## Problem
A starved cluster with a p99 of 790 ms showed no alarm, and most of the tail on busy hosts had no explanation.

## Choices
None of the other options was built or timed.

| question | chosen | other options |
|---|---|---|
| What is timed | Each of a voter's own batches, weighted by its commands, so that the means add up | Each sync or call by itself misses the wait behind the last one. Each command would cost a reading of the clock. |
| Who knows the stages | The voter, from what the core asks it to write, sync and notarise | The core is pure, and would carry it through every simulation. |
| Waits for a processor | How late a sleeper wakes, every 5 ms, with the samples that it missed | The runtime's histogram misses the kernel's queue, and the kernel's misses the hypervisor's. |
| The alarm | Slow seconds must outnumber quick ones by ten, and the reverse to clear it | A p99 over a sliding window raises it for every failover, and flickers near the limit. |

The alarm's limit is 100 ms, or three round trips, since far voters can never meet 50. `tally status` names the stage from 50 ms on.

The first figures showed a p99 of 1.3 s in `batching`. That was the intake's own entry for the time, which has no time of arrival, in the batch's mean.
