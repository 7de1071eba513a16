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

## Following the strain sooner
The interval was half of what a write loses against its best time, from 1 to 4 ms. On a host that was nearly full it still stayed at 1.1 ms, where a fixed 3 ms took p50 / p99 from 34.7 / 57.3 to 29.5 / 48.0.
Runs in turn differ by more than these variants do, so one build changed its variant every second, on all voters together. Each cell is the mean of three to five such seconds.
That was on twelve cores of a shared VM, so the figures are indications. Batches and proposals already waited only for tickets. A cell is a voter's cores; the cut; p50 / p99 in ms.

| the interval, over what a write loses | a half | twice | four times |
|---|---|---|---|
| 8,000/s, a calm host | 1.66; 1.0; 16.2 / 27.8 | 1.65; 1.0; 16.1 / 28.2 | 1.60; 1.1; 16.1 / 28.5 |
| 8,000/s on a real disk (a) | 1.71; 1.0; 18.9 / 32.6 | 1.40; 2.1; 18.9 / 32.8 | 1.28; 3.3; 19.3 / 32.7 |
| 20,000/s, 150 clients (a) | 1.80; 1.0; 18.7 / 32.9 | 1.75; 1.2; 18.2 / 31.1 | 1.59; 2.0; 18.2 / 31.0 |
| 40,000/s, 3 clients, real packets | 2.10; 1.0; 20.2 / 35.3 | 1.98; 1.5; 19.8 / 34.5 | 1.76; 2.6; 20.1 / 34.5 (b) |
| 40,000/s, 300 clients, a learner | 1.88; 1.0; 22.0 / 38.1 | 1.76; 1.5; 20.7 / 35.9 | 1.64; 2.4; 20.7 / 35.2 (b) |
| 3 clients, a fifth of each processor withheld (a) | 1.51; 1.3; 42 / 101 | 1.37; 3.4; 38 / 93 | 1.31; 4.0; 37 / 88 |
| 3 clients, 0.1% loss | 2.23; 1.0; 25.3 / 44.4 | 2.11; 2.3; 23.5 / 40.4 | |
| `thin-links` at 25,000/s, three learners, no faults | 1.82; 1.0; 27.5 / 46.8 | 1.66; 2.8; 25.3 / 44.9 | |
| 100,000/s | 2.54; 1.1; 35.7 / 59.0 | 2.37; 3.6; 32.2 / 54.4 | |

In (a) the voters also endorsed results only every 3 ms, in all columns, except perhaps with processors withheld. In (b) a follower's batches were half a cut apart, and not two fifths.
Two floods each saved 137,000 and 143,000 a second with a half, and 139,000 and 138,000 with twice.

We chose twice. It has all of the gain in latency. Four times saves a tenth more CPU, but longer cuts make larger writes, which take longer: on a disk that needs a third
of a millisecond for each millisecond of log, a factor over three would feed itself up to the bound. That is reasoned, and was not seen.

A wrong guess was that a voter's best time could stand for ever. At twice the loss, a disk that had merely become slower then kept the cuts 2 to 3 ms apart. The best is now that of the last 256 to 512 writes.
With that, three more runs still gave cuts of 3.4 to 3.9 ms on full hosts, and medians 5 to 7 ms below those with a half.

| also tried | result |
|---|---|
| Never under 2 ms | On the calm host 1.26 cores against 1.66, for 0.3 ms at p50 and nothing at p99. A calm host has the CPU, so we kept 1 ms. |
| A follower's batches four fifths of a cut apart | Up to 4% less CPU. It must cost a follower's clients 0.2 ms, which the runs could not resolve. |
