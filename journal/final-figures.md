# The final figures

[performance.md](../docs/performance.md) gives the method. No trial was repeated or left out. Times are in ms. A "wait" is the CPU seconds for which a VM waited for its host.

## The comparison at 87bd13b

Every trial is in [trials.csv](comparison/trials.csv), in order, with each round's wait. The baseline is the one described [below](#the-figures-at-cb0ab09), with the lab's later fixes to
its workers, threads and warming of memory. There was time for one series, and its host was busy for the first half: the latency trials waited 962, 430 and 16, and the rate trials 402, 21 and 43.
We could have given the third round alone, which agrees with [the calm runs of slightly earlier builds](where-the-milliseconds-go.md#result). But a cluster on shared hosts will meet such spells, so all count.

In both bad rounds Tally's `steady` was much slower than the baseline's, which ran next, and than the peers'. At cb0ab09 it had been so in both rounds with long waits too.
A command meets about eleven wake-ups of threads, which would explain the gap to the peers, but we do not know why the baseline suffers less. It is the first thing to look into.

The trial at 150,000/s that saved 72% was the first of a spell with a wait of 402. The one at 200,000/s, straight after it, had a p99 of 35. We take it for the host's doing, which is not proved.
The rates had seven cores a node and three clients, where cb0ab09 had six and 300, so the gain in rate is not all the product's.

`stalled-path.json`, cut to 15 s so that each path stalls once, ran at the end of each round. All 600,599 commands were saved, and every check held.

| round | p50 / p99 / slowest | slowest in each stall's window | the lab's send lag, p99 / most |
|---|---|---|---|
| 1 | 22.1 / 47.5 / 91.4 | 91.4, 46.7, 46.7 | 4.7 / 30.6 |
| 2 | 16.3 / 28.2 / 39.9 | 39.9, 39.9, 33.1 | 0.6 / 2.7 |
| 3 | 16.3 / 28.2 / 35.6 | 34.7, 35.6, 35.6 | 0.6 / 2.2 |

Higher rates were tried once each on slightly earlier builds, on other VMs.

| offered | clients | cores a voter | saved a second |
|---|---|---|---|
| 250,000 | 300 | 6 | 231,000 |
| 300,000 | 3 | 6 | 279,000, with a p50 of 45 |
| 300,000 | 3 | 7 | 286,000, with a p99 of 130 |
| 450,000 | 3 | 6 | 279,000 |
| 450,000 | 3 | 7, with huge pages | 343,000, with the lab a second late |

## Faults and overload

On a VM with no other work. The earlier build had tracing, and ran before the lab's packet workers were mended.

| scenario | at 67bb8d0 | the earlier build |
|---|---|---|
| `failover`: p99 / slowest / gap | 42.6 / 144 / 75.8 (wait 33) | 41.0 / 129 / 75.0 (wait 2) |
| that with 0.1% loss | 42.7 / 272 / 83.1 (wait 23) | 54.4 / 169 / 76.8 (wait 152) |
| `stalled-path`: p99 / slowest | 28.2 / 42.9; 28.8 / 47.0 | 30.6 / 49.0 |
| `region-returns`: p99 in a / c | 41.7 / 37.5; 41.7 / 34.4 | 55.3 / 44.4 (wait 38) |
| `crowd-grey`: p99 / slowest | 55.9 / 113; 57.1 / 114 | 309 / 1,051, with the lab 155 late at p99; 67.8 / 134 |

Before 12d7176, on a busy VM, p99 was 45.7 and 49.1 in `mixed-lossy`, 47.1 in `mixed-lopsided`, and never, never and 2,250 in `mixed-tight`.
`capped-disks` saved 23,900/s there before the changes, and 25,000 at cb0ab09 with five cores a voter, so it has not gained. One run of `capped-links` on another build saved 23,300/s on average.

On separate VMs, `kestrel.json` was cut to 32 s, with eight learners and voters of six cores. The bare probe between the voters stalled for up to 107, 176 and 98.

| p99 | traced, just before 67bb8d0 | 67bb8d0 | 67bb8d0 |
|---|---|---|---|
| in the 5 s after a release with a swap | 47.3 | 58.2 | 58.7 |
| in the 5 s after a restore | 53.1 | 171 | 107 |
| the whole run | 55.2 | 102 | 91.8 |

The other runs are with their designs: [the feed](pacing-the-feed.md#where-it-stands), [the herd](a-herd-on-one-machine.md), [a learner's cost](what-a-learner-costs.md),
[single calls](single-calls.md) and [abuse](sharing-a-node.md).

## The figures at cb0ab09

**The baseline** is 5b81bce (536a348 with its folders moved) plus d0f440f and the lab's part of 384f0a1. Its product differs from 536a348 in import paths and in the build tag for the lab's switches.
d0f440f itself would not do: it already has a slower check of signatures and the batches' checksums.

**The comparison.** Every trial is in [trials.csv](comparison/trials.csv), after those of 87bd13b. The VM waited 102, 13 and 60 CPU seconds for its host in the three rounds' latency trials,
and 68, 66 and 49 in their rate trials. Tally's `steady` was slow in the two rounds with long waits, but the baseline's, which ran next, was much less so. The cause is not known.
A system that missed 220,000/s was tried at 150,000, and one that held it at 300,000. With large buffers and etcd's timing Dragonboat no longer collapses.
hashicorp/raft did worse than it had on streams, in single trials, so no ratio against it is claimed.

NATS was chosen for the lossy trials by one run of each peer on a busy VM. Their p99 at 0.1% and 1% was 209 and 281 for NATS, 343 and 331 for Dragonboat, 298 and 414 for etcd, and 316 and 480 for hashicorp/raft.

**The scenarios,** on a VM that had other work. The first `region-returns` overlapped another run of 400 learners. `idle` is `steady.json` at one command a second for 10 s, with no learners; its voters took 1.13 to 1.19 CPU seconds.
In `steady-on-disk` each voter sent 1.66 GB of log pages to the disk.

| run | start | commit | load average | checks | not saved | p50 / p99 / slowest | p99 in a / b / c | gap in all; a / b / c | staleness p99 | lab's send lag p99 | events: p99, gap, recovered after |
|---|---|---|---|---|---|---|---|---|---|---|---|
| region-returns | 15:34:31 | cb0ab09 | 44.33 | held | 121 of 1200994 | 25.2 / 5620 / never | 421 / 7180 / 372 | 198; 228 / 6016 / 274 | 383 | 8.2 | isolate 7240, 18.1, 2662 |
| stalled-path | 15:35:08 | cb0ab09 | 121.54 | held | 0 of 1201972 | 15.1 / 28.5 / 53.4 | 20.2 / 20.1 / 31.6 | 14.0; 17.1 / 14.8 / 25.2 | 27.0 | 0.5 | stall 26.1, 1.8, 13.4; stall 26.2, 1.6, 23.9; stall 26.2, 1.6, 13.4; stall 26.1, 1.3, 13.8; stall 31.3, 6.9, 24.3; stall 32.9, 6.9, 13.5; stall 28.2, 6.6, 13.8; stall 26.4, 1.4, 23.9 |
| failover | 15:35:45 | cb0ab09 | 85.60 | held | 0 of 2398054 | 26.3 / 40.5 / 122 | 43.3 / 37.6 / 38.9 | 75.8; 101 / 80.8 / 79.5 | 39.6 | 2.1 | kill 53.8, 75.0, 2405; pause 53.4, 75.8, 1155; slow 53.2, 75.4, 509 |
| failover-lossy | 15:37:00 | cb0ab09 | 62.19 | held | 0 of 2398054 | 27.7 / 43.7 / 140 | 48.3 / 38.6 / 38.9 | 75.2; 97.6 / 80.3 / 79.9 | 65.9 | 2.2 | kill 65.4, 61.3, 2252; pause 56.4, 75.2, 1286; slow 54.3, 74.9, 1888 |
| steady-on-disk | 15:38:20 | cb0ab09 | 47.07 | held | 0 of 1200608 | 16.4 / 28.4 / 59.1 | 19.5 / 19.5 / 29.7 | 14.1; 20.7 / 14.2 / 24.5 | 37.8 | 1.7 |  |
| clumped-loss | 15:39:01 | cb0ab09 | 43.86 | held | 0 of 600206 | 15.2 / 26.4 / 46.2 | 17.6 / 17.6 / 28.5 | 13.9; 13.9 / 15.8 / 24.8 | 33.6 | 0.3 |  |
| heavy-clumped-loss | 15:39:21 | cb0ab09 | 35.33 | held | 0 of 599910 | 15.4 / 29.9 / 49.0 | 22.7 / 23.2 / 33.8 | 13.5; 13.5 / 19.5 / 26.1 | 187 | 0.3 |  |
| bursts | 15:39:42 | cb0ab09 | 29.04 | held | 0 of 491095 | 15.3 / 48.7 / 67.7 | 38.0 / 42.5 / 52.1 | 13.7; 13.7 / 14.2 / 24.2 | 56.8 | 9.4 |  |
| burst-on-doubling | 15:40:08 | cb0ab09 | 23.96 | held | 0 of 337796 | 24.9 / 34.8 / 40.2 | 20.2 / 18.3 / 35.3 | 14.3; 14.2 / 13.9 / 24.1 |  | 2.4 |  |
| herd-one-machine | 15:40:26 | 7387262 | 18.17 | held | 0 of 140514 | 22.0 / 64.5 / 200 | 58.5 / 63.6 / 70.8 | 58.6; 84.4 / 106 / 80.8 | 309 | 6.0 | hold 143, 57.0, 28010; replace 28.1, 17.8, 218 |
| narrow-links | 15:41:52 | 7387262 | 180.70 | held | 0 of 279463 | 15.5 / 28.4 / 52.1 | 19.9 / 20.0 / 30.5 | 30.7; 33.9 / 31.2 / 30.7 | 711 | 1.1 | hold 27.4, 8.6, 6139 |
| bad-relays | 15:42:35 | 7387262 | 117.35 | held | 0 of 200492 | 16.3 / 35.7 / 142 | 21.5 / 22.3 / 38.0 | 14.6; 14.3 / 17.8 / 77.4 | 49.3 | 1.9 | lie 30.4, 8.0, 7.5; pause 29.6, 8.1, 270; kill 33.5, 6.9, 1076; pause 39.8, 7.3, 890 |
| lossy-learners | 15:43:23 | 7387262 | 83.10 | held | 0 of 559747 | 16.5 / 29.1 / 37.4 | 20.8 / 20.7 / 30.6 | 14.8; 14.8 / 16.2 / 25.0 | 25900 | 1.2 |  |
| crowd-grey | 15:44:11 | cb0ab09 | 56.69 | held | 0 of 319560 | 24.8 / 56.1 / 124 | 40.3 / 56.3 / 72.2 | 43.4; 66.8 / 62.0 / 64.4 |  | 0.2 | slow_disk 35.3, 10.6, 13.3; slow 36.0, 13.6, 26.4; cut 75.8, 43.4, 16.7; pause 77.1, 43.4, 22.2; pause 74.9, 43.4, 5.9; pause 57.1, 38.1, 17.3 |
| capped-links | 15:44:34 | cb0ab09 | 47.63 | held | 188399 of 465125 | 1100 / never / never | never / never / never | 214; 225 / 313 / 290 |  | 0.1 |  |
| capped-disks | 15:44:53 | cb0ab09 | 46.29 | held | 200429 of 464780 | 1240 / never / never | never / never / never | 307; 338 / 329 / 329 |  | 0.1 |  |
| idle | 15:45:10 | cb0ab09 | 45.33 | held | 0 of 10 | 14.1 / 23.8 / 23.8 | 14.6 / 14.0 / 23.8 | 23.7; 14.6 / 14.1 / 23.7 |  | 0.1 |  |
| region-returns | 15:45:53 | cb0ab09 | 32.76 | held | 0 of 1200994 | 24.1 / 5460 / 6795 | 44.6 / 6390 / 32.6 | 19.1; 30.1 / 6079 / 30.3 | 128 | 0.4 | isolate 6500, 19.1, 1143 |
| stalled-path | 15:46:32 | cb0ab09 | 27.02 | held | 0 of 1201972 | 19.2 / 51.3 / 90.7 | 43.8 / 43.5 / 58.1 | 13.9; 31.2 / 40.7 / 34.1 | 60.1 | 4.3 | stall 28.2, 4.9, 14.6; stall 28.2, 4.9, 25.8; stall 27.0, 6.0, 13.5; stall 27.1, 6.0, 14.1; stall 56.1, 9.9, 25.2; stall 62.1, 13.8, 16.4; stall 57.0, 13.8, 25.0; stall 55.7, 11.3, 47.5 |
| failover | 15:47:10 | cb0ab09 | 45.42 | held | 0 of 2398054 | 29.8 / 48.2 / 143 | 47.4 / 42.6 / 53.8 | 77.2; 102 / 82.2 / 79.8 | 335 | 3.4 | kill 53.6, 76.6, 2439; pause 54.2, 77.2, 1426; slow 52.1, 61.4, 507 |
| failover-lossy | 15:48:28 | cb0ab09 | 42.40 | held | 0 of 2398054 | 32.0 / 56.4 / 190 | 61.1 / 50.0 / 52.7 | 81.7; 126 / 103 / 91.8 | 6480 | 4.0 | kill 74.7, 75.6, 5862; pause 57.6, 77.1, 2329; slow 103, 81.7, 2182 |

Ten million accounts:

    BenchmarkLargeState/warm-up-32 1 0 failed 894.6 learner-MB 0.8629 learner-cores 2.506 p50-ms 4.645 p99-ms 1582 voter-MB 1.673 voter-cores
    BenchmarkLargeState/opaque-32 1 0 failed 895.4 learner-MB 0.4829 learner-cores 2.262 p50-ms 4.015 p99-ms 1571 voter-MB 1.266 voter-cores
    BenchmarkLargeState/transfers-32 1 0 failed 904.4 learner-MB 0.8800 learner-cores 2.426 p50-ms 4.528 p99-ms 1582 voter-MB 1.584 voter-cores
    BenchmarkLargeState/reads-32 1 0 failed 1012 learner-MB 2.349 learner-cores 1221 oldest-proof-ms 2.295 p50-ms 4.199 p99-ms 20000 proved/s 2.214 read-p99-ms 1616 voter-MB 1.787 voter-cores

## 9981875a against the third release

    go build -tags lab -o bin/ ./cmd/tally ./cmd/tally-lab && bin/tally-lab run scenarios/steady.json --dir /dev/shm

The third release, 9bca2f6, and this one took turns on one VM, three times each, with data in memory unless a row says otherwise. Each cell gives the runs in order. The VM had no other work, but its host did:
the last column is the CPU seconds for which the VM waited during each run. 0aa375f and 5d2ed12 are this release but for its last few fixes, and the other commits are earlier.

| scenario | build | p50 | p99 | not saved | voter a's CPU, s | waited, s |
|---|---|---|---|---|---|---|
| `steady` | 9bca2f6 | 17.0, 16.6, 16.4 | 30.3, 29.0, 28.8 | 0 | 61, 61, 59 | 25, 6, 1 |
| | 0aa375f | 16.6, 16.5, 16.5 | 29.1, 29.0, 28.8 | 0 | 61, 61, 60 | 2, 2, 1 |
| `steady`, busy host | 9bca2f6 | 37.6, 24.3, 25.9 | 127, 45.5, 45.8 | 0.8%, 0, 0 | 52, 60, 60 | 364, 174, 201 |
| | 376e970 | 32.9, 26.9, 24.2 | 71.8, 49.8, 46.5 | 0, 0.2%, 0 | 53, 58, 61 | 312, 241, 174 |
| `steady`, all nodes on one disk | 9bca2f6 | 20.4, 18.5, 18.1 | 36.6, 32.1, 31.1 | 0 | | 9, 2, 1 |
| | ca9bc5f | 20.3, 20.5, 19.6 | 34.2, 34.6, 33.0 | 0 | | 6, 6, 1 |
| `herd-one-machine` | 9bca2f6 | 17.8, 16.3, 16.3 | 37.9, 31.2, 31.2 | 0 | | 168, 11, 18 |
| | 5d2ed12 | 16.8, 16.1, 16.3 | 33.3, 32.6, 33.5 | 0 | | 19, 1, 6 |
| `herd-one-machine`, busy host | 9bca2f6 | 25.8, 17.3, 16.6 | 145, 66.2, 49.0 | 0 | | 598, 193, 39 |
| | 86239f0 | 19.2, 24.3, 18.3 | 93.0, 126, 107 | 0 | | 211, 207, 231 |

In memory the fixes cost `steady` nothing that these runs can show. On a disk a voter's second sync costs about 2 ms. With 400 learners on a calm host they cost about 2 ms at p99, and more in the tails:
p99.9 was 77, 70 and 76 against 74, 44 and 42, and the learners' p99 staleness 4,360, 543 and 738 against 925, 736 and 559. On a busy host, at a like wait, p99 was 93 to 126 against 66.
Every learner caught up, and no answer was wrong.

## bae9245d beside the releases

`steady` cut to 15 s, each build under its own lab, with data in memory. Each pair of rows took turns on one VM.

| build | p50 | p99 | voter a, CPU s |
|---|---|---|---|
| 536a348 | 17.1, 16.4, 16.2 | 30.7, 28.1, 27.9 | 33, 27, 27 |
| bae9245d | 30.9, 19.7, 19.2 | 83.7, 35.1, 33.4 | 30, 37, 38 |
| 9981875a | 18.8, 33.7, 21.1 | 37.0, 116, 37.6 | 32, 27, 32 |
| bae9245d | 20.5, 44.1, 23.6 | 35.7, 140, 40.5 | 37, 29, 34 |

With no fault, this build is slower than both: by about 3 at the median and 6 at p99 than 536a348, and by about 2 at the median than 9981875a.
Only it has notaries and confirmed results, which [cost about that](confirmed-results.md#the-second-measurement).
