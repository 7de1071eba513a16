# When the leader cuts

## Problem
Every cut costs each voter a signature, two checks, a sync and several wake-ups. Every wait for a cut adds to latency.

## Options
1. Fixed: a cut at every millisecond, whatever the load (commit e48e3fc).
2. Adaptive: a cut as soon as there are new batches and the last cut is a millisecond old, and one every 180 ms when idle (commit adbeaad).
   Under load that is the same rate. Below it a command waits for nothing.

Three alternating 8 s runs of each on an idle 32-core VM with one learner, before any tuning of the runtime. Times in ms.

| | fixed | adaptive |
|---|---|---|
| 100/s: p50 in a | 15.7, 15.6, 16.0 | 15.0, 15.1, 15.8 |
| 100/s: CPU seconds of voter a | 6.9, 6.7, 7.3 | 1.8, 1.9, 2.4 |
| 100/s: bytes written by a voter | 41 MB | 5 MB |
| 40,000/s: p50 | 20.1, 18.6, 18.6 | 19.1, 19.4, 19.7 |
| 40,000/s: p99 | 37.9, 34.4, 34.3 | 36.7, 37.8, 41.8 |

## Choice
Adaptive. At low load it takes under a third of the CPU and an eighth of the disk, and it is about half a millisecond faster.
At full load the two do the same thing. Adaptive had the worse p99 in two of three pairs there, and we have no explanation but noise.

## Wrong guess
We expected cuts to be cheap, about 0.1 ms of CPU each. The fixed variant shows 0.6 ms a cut on each voter, nearly all of it
wake-ups and the sync. A longer interval is therefore the simplest way to save CPU, and each added millisecond costs a follower's
clients about one more. We kept 1 ms, because latency is the main job.

## A follower's batches
A follower's command waits twice: for its batch, and at the leader for the next cut. Sending batches twice as often as cuts (6117175)
took 0.55 ms off the p50 in b and c, and 0.5 to 0.7 off their p99, for 8% more CPU (one 8 s run of each on disk). We took it, for the same reason.
Cuts every 0.5 ms gave 0.5 ms more at p50 and nothing at p99, with the data in memory. On a disk they would only queue for the sync.

## Two milliseconds, tried again
On real packets at 40,000/s, cuts every 2 ms took each voter from 2.1 to 1.8 cores, and p99 from 19.5 / 19.0 / 29.1 to 21.2 / 20.7 / 31.0 (one run each).
With three clients and no packets it was 1.5 to 1.2 cores. In two runs of three the lead also settled on a worse seat, since the margin for moving it grows with the cut, and p99 in c was 35. We kept 1 ms.

## At rest
An idle voter sent and read 400 status messages a second. After a second with no batch it now sends one every 60 ms, and allows for that in its peers' silences.
If the leader fails just before the first command, that command takes up to 146 ms in the simulator, against 96. An idle voter still uses 4 to 8% of a core,
spread over the links' acknowledgements, idle certificates and many small timers.
