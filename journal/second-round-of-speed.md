# The second round of speed, measured

Did the work between 448965f (old) and 64e353e (new) make Tally faster? Two gains lie outside the spread. So did one loss, which did not come back when tried alone.
Latency in `steady.json` did not measurably change, and no rate was held.

## Method

One 32-core AMD EPYC VM with nothing else on it, and the data on its ext4 disk. Old and new took three turns each, old first.
A turn was these four trials, each after a `sync` and a pause of 15 s:

    go run -C bench . -runs 1 -systems tally -measures steady
    go run -C bench . -runs 1 -systems tally -measures failover
    go run -C bench . -runs 1 -systems tally -measures peak -rate 150000
    go run -C bench . -runs 1 -systems tally -measures peak -rate 200000

Each new turn ended with etcd and hashicorp/raft on `steady`, and hashicorp/raft at 140,000/s. So a new turn began after Tally's
heaviest trial, and an old one after a lighter one or on a fresh disk. The lab's checks held in all 33 trials, and none was repeated.
Every line is in `journal/comparison/trials.csv` at 536a348, the old commit's as comments.

## The host's waits

The host had other tenants, and grew quieter through the 36 minutes. These are the CPU seconds that the VM waited for its processors:
for a turn as the host counted them, and for a trial as steal time in `/proc/stat`.

| Turn, in order | Length, s | Whole turn | `steady` | `failover` | 150,000/s | 200,000/s | The three peer trials |
|---|---|---|---|---|---|---|---|
| old 1 | 297 | 1,468 | 315 | 786 | 128 | 239 | |
| new 1 | 433 | 1,585 | 294 | 576 | 376 | 337 | 2, 0, 0 |
| old 2 | 297 | 1,004 | 224 | 281 | 210 | 289 | |
| new 2 | 421 | 279 | 155 | 30 | 18 | 76 | 0, 0, 0 |
| old 3 | 284 | 93 | 4 | 22 | 47 | 20 | |
| new 3 | 411 | 29 | 4 | 5 | 14 | 6 | 0, 0, 0 |

The new commit met the quieter host in most pairs, which flatters it. The peers hardly waited, even between two of Tally's worst trials.
So the waits depend on the load too: Tally's trials keep more cores busy, with their learners and 300 clients.

## Every run

Turns 1, 2 and 3, with the median in bold. Times are in milliseconds. "Never" is a figure that fell on a command that was not saved.

| Measure | Old | New | Ranges |
|---|---|---|---|
| `steady`: p50 | 40.4, **24.0**, 18.0 | 28.7, **24.0**, 19.4 | overlap |
| p99 | 303, **40.4**, 35.7 | 46.4, **40.6**, 37.5 | overlap |
| p99 in a | 300, **31.7**, 26.9 | 37.8, **32.3**, 28.9 | overlap |
| p99 in b | 283, **32.7**, 29.4 | 39.9, **33.0**, 30.3 | overlap |
| p99 in c | 323, **43.2**, 38.9 | 49.9, **43.6**, 39.6 | overlap |
| p99.9 | 376, **47.6**, 45.0 | 54.8, **47.8**, 41.9 | overlap |
| not saved | 90, **0**, 0 | 0, **0**, 0 | overlap |
| the voters' CPU s for 100,000 | 15.1, **15.1**, 15.6 | 13.2, **14.2**, 14.3 | new is better |
| `failover`: longest gap | 1,838, 132, **246** | 84.0, **81.3**, 70.8 | apart, but see below |
| p50 | 58.6, **35.9**, 34.5 | 42.2, **32.0**, 31.8 | overlap |
| p99 | 1,820, 178, **296** | 814, **62.1**, 54.0 | overlap |
| slowest command | never, 394, **647** | 948, **250**, 152 | overlap |
| not saved | 3,386, **0**, 0 | 0, **0**, 0 | overlap |
| the median second's p99 while the killed voter is out (seconds 11 to 17) | 113, **52.7**, 51.3 | 49.0, **40.1**, 39.6 | new is better |
| 150,000/s: saved, % | 99.999, 90.1, **98.5** | 79.3, 88.2, **88.0** | **new is worse** |
| p50 | **31.3**, 47.7, 28.5 | 459, **34.7**, 32.2 | overlap |
| p99 | 184, never, never | never, never, never | |
| 200,000/s: saved, % | 68.2, **75.9**, 77.2 | 69.5, **79.4**, 80.3 | overlap |
| p50 | 1,030, **548**, 350 | 670, 88.6, **170** | overlap |
| p99 | never, never, never | never, never, never | |

| Peer, after each new turn | p50 | p99 | CPU s for 100,000 |
|---|---|---|---|
| etcd, `steady` | 32.5, **30.3**, 30.0 | 47.4, **43.8**, 43.0 | 10.4, **9.3**, 9.0 |
| hashicorp/raft, `steady` | 32.3, **31.1**, 30.2 | 46.5, **45.0**, 43.7 | 4.8, **4.1**, 3.6 |
| hashicorp/raft, 140,000/s | 36.0, **33.1**, 32.7 | 277, **48.8**, 48.1 | 1.6, **1.4**, 1.4 |

## What follows from it

- **The voters use 6% less CPU** at 40,000/s. That is still 1.5 times etcd's, against a target of half.
- **While a voter is out, p99 is about 12 ms lower.** The figure was picked after the runs, but it is the one that [the detour](the-detour.md) aims at.
- **The shorter failover gap is not claimed.** Each old trial waited longer for the host than the new one that followed it. On another VM
  9ff83f4, which is nearly the old code, had gaps of 65, 170 and 64.
- **The new commit saved less at 150,000/s in all three pairs**, even in the two where its host was quieter. This may be a regression, and its cause was
  not looked for. Against that, it saved a little more at 200,000/s in each pair, and 9ff83f4 saved 92, 91 and 100% at 150,000/s on the other VM.
  These trials start after the turn has stored about 50 GB, when the disk is usually [throttled](a-shared-disk.md). The next step is to alternate this trial alone, on a rested disk and in memory.
- **`steady` follows the host, not the commit.** In the quiet pair the old commit was slightly ahead, at p50 and at p99.
- No rate under 150,000/s was tried, so Tally's highest rate on this disk is not known. hashicorp/raft held 140,000/s in two trials of three.

## The trial at 150,000/s, alone

`steady.json` with one learner at that rate, alternating on another VM, each after a `sync` and a rest of 40 s.

| | Old | New |
|---|---|---|
| saved, % | 83.3, 91.2, 89.2 | 90.8, 91.2, 87.1 |
| the host's waits, CPU s | 26, 15, 72 | 6, 45, 114 |

The ranges overlap, so no regression shows. In five of the six runs lasting refusals began in second 20 or 21, by when four nodes have stored 12 GB,
which is where this disk is known to slow down. Before that, each second's p99 was mostly 33 to 47 ms in the two quietest.
