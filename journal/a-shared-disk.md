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

## Hundreds of learners take turns
Option 4 leaves one piece for each learner in the queue, and `herd-one-machine.json` has 400 of them: its p99 was 515 and 2,020 ms. Now all
processes on a file system take turns under one `flock`, so one piece is in the queue however many there are. A sync that somebody
waits for takes no turn.

Alternating runs of ef6db4d and of that commit with turns, on a 32-core VM that had other work, and whose disk never slowed.
Each is p99 in ms, with the longest gap in brackets. Every check held.

| | each rests by itself | turns |
|---|---|---|
| `steady.json` | 26.3 (14), 26.2 (14) | 26.1 (15), 26.1 (15) |
| `failover.json` | 42.9 (75), 43.4 (75) | 43.0 (77), 43.3 (75) |
| `catch-up.json`, and the wiped learner's recovery | 25.8, 1.0 s | 25.9, 1.4 s |
| `herd-one-machine.json` | 90.0 (112) | 94.0 (96) |
| its p99.9 | 318 | 161 |
| its worst second, from 10 s after the release | 72 | 43 |

So turns cost nothing with eight learners, and quieten the run once 400 have caught up. They did nothing for the ten seconds after the release.

## What was left was not the disk
We blamed the voters' syncs again, and tried five remedies on a 14 s cut of the scenario, one run each on a VM of its own. The p99 of the
5 s after the release was 497 and 638 ms with no change, and:

| Trial | p99 |
|---|---|
| short scheduler slices for the voters' threads | 349 |
| learners wait at a backlog of 5 MiB | 617 |
| voters' segments of 8 MiB, so that zeros lie ahead sooner | 545 |
| learners never sync | 555 |
| the first, third and fourth together | 417 |
| the data in memory | 72 |

The last row seems to convict the disk. But on the busy VM, in the seconds with a p99 of 79 to 172 ms, a small program that appended and
synced beside the voters took 0.6 ms on average and 5 at most, and the processors were 2 to 11% idle. With 27% or more idle, p99 was at most 33, while the disk took
up to 1,280 MiB/s. In the trials the lab's own clients sent 29 to 129 ms late at p99. The herd wants more processors than there are, and holding back
its writes cannot help, since the feed reads and relays 16 MiB ahead of the store. Why memory did so much better is not known.

## The price
A learner's log can wait in the page cache for 20 s, and longer if the disk is slower than the log, and its checkpoints and snapshots wait for it. A kill then means a longer replay.
The first version had no hard bound: at 200,000 commands/s its timers were too coarse to catch up, so by our reading it could have
put off snapshots, and with them retention, for good.

## The page cache
On a pool of fresh VMs, 35% of a learner's CPU went on first touching new pages of the cache, at 9 µs each. The store now evicts its log
behind a window. A plain writer at 40 MB/s there used 0.21 core once it reached untouched memory, 0.05 to 0.07 with eviction, and 0.04 to 0.05
with direct writes. Direct writes would send every catch-up and history read to the disk, and leave nowhere to wait while giving way, so they were not built.

## Turns and rests were taken out
All of the above served many nodes on one machine's disk, which is the lab's problem and no customer's. It cost about 250 lines, a lock on the file
system's top folder, and a reading of the host's page cache counters. The lab can keep its nodes in memory instead.

What is left is the part that helps any neighbour: bulk writes go out in pieces, and each is waited for. That is option 2 above, so the price is the
table above. Eight learners on the voters' throttled disk can again stall them for hundreds of milliseconds. We did not measure that again.
A backup still rests by the same gauge, since it does share a real voter's disk.

Two smaller things went with them. The way round lenders that name no forgotten boundary served only builds before the last release, and cost nothing.
`wait.Crew` kept goroutines for framed reads, to spare the growth of their stacks. We found no figure for its gain, and did not measure its loss.
