# Learners give way on a disk that they share with voters

## Problem
On one VM, `steady.json` had a p99 of 200 to 1,700 ms in seven runs of ten, and `failover.json` stalled in every run. Each stall
began when about 17 GB had been written. There the VM's disk drops from 1,100 MiB/s to between 180 and 550. The three voters
need 150 MB/s, and the eight learners, which promise no durability, took 380 more.

## Wrong guesses about the cause
Four plain writers that synced each MiB showed the drop. With `O_DIRECT` they held 1,000 MiB/s for 26 GiB, twice, and we blamed
the page cache for growing into memory that the VM had never touched. But buffered writers that evicted behind themselves still
slowed, and so did the next two direct runs. The drop comes after 12 to 16 GiB of files that have not been deleted, in about three
runs of four, however they are written. It is the host's doing, so the only remedy is to ask less of the disk while it lasts.

## Options
1. Start each 256 KiB on its way and never wait (as at 2a3a1ac).
2. Wait for each piece before the next. The gap was still 635 ms in one run: eight writers with one piece each still take all there is.
3. Rest for the square of the queueing delay, remembered for a second (671cd5a). After a pause all eight caught up at full speed,
   and one run had a second with a p99 of 184 ms. Catching up only a third faster than the log grows (3d7be85) brought that to 71.
   The queue then settled at 4 ms, and a voter's sync, which passes it three times, at 5 ms.
4. **Lengthen the rests while over a third of the pieces queue for 2 ms, and shorten them otherwise** (1e7f707), as LEDBAT does for a link.
   The delay is measured against what the disk usually takes, so a learner alone on a slow disk never rests.

Three alternating runs of 1 and 4 on a 32-core VM of their own. Each is p99 in ms, with the longest gap in brackets. In the runs
marked * the host kept the VM waiting for 460 to 490 CPU seconds, and in the others for 3 at most. Every check held.

| | never wait | give way |
|---|---|---|
| `steady.json` | 59.8 (114) *, 542 (429), 31.7 (15) | 30.8 (16), 31.8 (15), 36.7 (36) * |
| `failover.json` | none (2,165) *, 664 (950), 1,090 (520) | 407 (586), 63.7 (67), 105 (71) * |

The 407 came from the three seconds after the paused voter resumed, which is also when the disk slows.

## The price
A learner's log can wait in the page cache for up to a minute, with no checkpoint or snapshot. A kill then means a longer replay.
The first version had no hard bound: at 200,000 commands/s its timers were too coarse to catch up, so by our reading it could have
put off snapshots, and with them retention, for good.

## The page cache
On a pool of fresh VMs, 35% of a learner's CPU went on first touching new pages of the cache, at 9 µs each. The store now evicts its log
behind a window. A plain writer at 40 MB/s there used 0.21 core once it reached untouched memory, 0.05 to 0.07 with eviction, and 0.04 to 0.05
with direct writes. Direct writes would send every catch-up and history read to the disk, and leave nowhere to wait while giving way, so they were not built.
