# Using what a full link or disk can carry

`capped-links.json` and `capped-disks.json` offer twice the capacity for six seconds. We traced each hedge, slowdown, window and client's move,
on a 32-core VM that had other work. Each row is one run. By their rate and the packets' overhead, the links can carry about 34,600 commands/s.

## Links
| step | saved a second | changes of term | over 50 ms, after the end |
|---|---|---|---|
| before | 24,800 | 3 | 0.7 s |
| a window that allows 50 ms of queue while the links hold the lane back | 23,600 | 8 | 2.0 s |
| 30 ms, and **a peer whose packets wait behind a lost one is not silent** | 28,900 | 0 | 2.3 s |
| 45 ms, by the steady rate, with no probe | 28,200 | 0 | 0.7 s |
| 70 ms, no hedge for 100 ms of silence on full links, and a client's queue of 100 ms | 31,900 | 0 | 1.1 s |
| **and less credit for a stream whose commands wait** | 31,800 | 0 | 0.6 s |

- **The first 60 ms decided the first second.** The overflow left a hole in each stream, so every voter looked silent before any sender had slowed down.
  Both followers hedged, all asked for relays, which doubled the traffic, and clients moved 800 times. The link knew better all along: packets were pouring in.
- **The lanes share their delay but not their bottleneck.** A cut names all three lanes, so one full link made the other two lanes late, and they held
  themselves to half of what their own links could carry. Loosening the window alone made things worse, since more losses then looked like more faults.
- **Credit that grows with use keeps its own inequality.** All streams get equal turns, so those with more credit only waited longer, up to a second.

## Disks
- The slow recovery was a snapshot, as suspected. It fell due two seconds after the overload, and was written at 64 MiB/s to a disk of 32. Syncs took 440 ms.
  A snapshot now rests three times as long as each write took. The lab's disk had let a write-out return at once, so no pacing by the disk could have worked there.
- The lanes got 23, 3 and 12 MB/s, since an error of 5 ms in a lane's base outweighs the 16 KiB that should even them out. A lane now sees its share
  of the log in its own commands' indexes, and aims at more delay while that is under a third. The shares are still up to three to one for a second.
- Clients raced their busy voter with one copy at another, which passed that one's queue and won. They moved 570 times in a run, and the duplicates were
  written too. A voter with a long queue now gets twice its latency to answer: 22,500 saved a second became 24,900.
  That rule also kept clients at a voter that was simply slow, so it was narrowed to voters whose receipts had stopped. Part of the moves then came back,
  and three runs saved 22,700 to 23,500, about 84% of what the disk could take.

## A voter that could not catch up
In `mixed-tight.json`, a voter that had been down for 3 s was not back 20 s later, and the next fault stopped the cluster. It came within a second of the others
and stayed there. Its links of 24 MB/s had to carry the log's 21 from the feed, and beside that the live batches, which it [threw away](failover.md#a-return-that-shakes-a-shared-disk).
Now its peers hold those back until it is within half a second, and it keeps what it gets. With [a fault of the link](shorter-faults.md) mended too,
it was back after 4.1, 10.1, 3.7 and 9.7 s.

The end of a catch-up is still unsteady there, since the feed and the batches share the link for a while, and a second fault in that time stalls the cluster.
Holding the batches back until the voter was within 100 ms was tried: one catch-up of two then never got that near. Fetching only what the live batches lack would mend it, and was not built.

## High rates
The resting window of 4 MiB is 33 ms of a lane at 300,000 commands/s, so healthy lanes kept filling it, and then halved it once a second to probe.
It now rests at 60 ms more than the lane needs, and only a lane that has been full for 200 ms probes.
