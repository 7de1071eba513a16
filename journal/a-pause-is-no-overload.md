# A pause is no overload

## Problem
On a starved machine Tally refused commands at 200 a second, and several tests had been eased because of it. With 300 ms added to every sync,
the lab saved 1,601 of 1,939 commands. Beside twelve busy loops on two cores, the API's tests of raw streams failed.

Three rules went by age alone, and a pause makes everything old:

- The window shrank to 32 KiB once commands were 30 ms late, and the credit shrank with it.
- The client refused once its queue was 200 ms old, even if that was two commands.
- A voter that had lagged for 200 ms, or heard no peer for 300, refused all that came.

## Options
| option | verdict |
|---|---|
| Longer limits | Any limit is passed on a machine that is starved enough, and each slows the recovery from a real overload. |
| A fixed size below which a client refuses nothing | One client cannot tell. In a crowd of 300, twenty commands each are an overload; alone, two thousand are a burst. |
| Notice the process's own pauses | It misses a stalled disk, and a peer's pause. |
| A larger least window | 256 KiB in each lane is 100 ms at 6,000 commands/s, which failed the model's test of overload. This was worked out, not run. |
| **Count work: an overload is 4 MiB that had to wait, with no lull** | Chosen. Work is the one clock that starvation does not distort. Only then is credit cut, and a client refuses only a queue that is large beside its credit. |

A voter that is no longer current still takes commands for 3 s. It says that it has no credit, so the Go client moves anyway, and a plain caller is spared a resend.
The price is that such a caller waits longer at a voter that really is cut off.

The same run then saved all 1,939. It still had a gap of 3.6 s, since each voter took the others' slow disks for a fault: a smoothed sync time lags,
so whoever had just finished a sync saw itself as quick. Voters now report their last sync as it was, and their patience includes a quorum's.
The gap was then 303 ms, with no change of term.

## A test that was wrong
With `Fill` strict again, one test failed under pauses. It made 400 ids for 40 MB at once under a horizon of 5 s, and the last ones rightly expired.
It now fills in ten steps.
