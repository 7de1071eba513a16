# The waits on a vote's way

## Problem
On VMs whose hosts withhold processors, a command's median was 41 ms and not 19. We suspected the hand-offs between a voter's threads, since each wakes an idle virtual processor.
On such a host a sleep of 1 ms ended 0.65 ms late on average, and 1.9 at p90. A sleep of 0.1 ms was 0.18 late, and a thread that never slept lost 0.2 in each millisecond.

## The hand-offs in series
These come from execution traces of two seconds of `steady` on ext4, at d555b58c. The wait is from being runnable to running, as a mean in µs.

| goroutine | leader: wake-ups a second | wait | follower: wake-ups | wait |
|---|---|---|---|---|
| the sweep's timer | 711 | 32 | 1,576 | 8 |
| the sweep: read, seal, cut, send | 1,085 | 36 | 2,072 | 14 |
| the link's reader: a cut, and later a signature | 2,917 | 44 | 2,693 | 14 |
| the sync, and the call of the notary | 1,149 | 163 | 1,044 | 86 |
| the notary's answer, and the vote | 1,204 | 95 | 1,584 | 47 |
| check and apply | 869 | 107 | 754 | 56 |
| the receipts' writer | 828 | 113 | 921 | 52 |
| a link's writer, if two pushes met | 233 | 124 | 179 | 40 |
| *sleeps on the core's lock, and their length* | 1,656 | 280 | 1,299 | 114 |

Four wake-ups in five already stayed on their thread, and one in two for the sync and the answer. So Go's own hand-offs come to about half a millisecond.
The kernel's are more: **the log's sync slept three or four times, and the notary's three.**

## What gained: fewer waits for the disk

**Reading a file's times made each sync write its inode.** After each sync we check that the file still has its name and length. That `fstat` has Linux stamp the next write exactly,
where it would have used the clock's tick of 4 ms. This ext4 has no journal, so `fdatasync` then writes the inode. `statx` can leave the times out. A small program took turns every 20 syncs, in three runs:

| mean of a write and sync, µs | `fstat` | `statx` | a direct write |
|---|---|---|---|
| 44 KB over zeros | 531, 478, 508 | 504, 408, 383 | 427, 360, 398 |
| 4 KB, as a notary does | 504, 443, 487 | 424, 341, 344 | 372, 342, 324 |
| sleeps in each | 3.0 | 2.2 to 2.3 | 2.2 to 2.3 |

A file system with a journal will gain less, and was not tried.

**[Zeros ahead](a-votes-way-to-the-disk.md) were off on the busy VMs.** Their profiles had 0.03 to 0.07 s in writing zeros, beside 3 s in writing the log. A piece had to reach the disk in 1.6 ms,
so a host's pauses passed for a disk with no room. A piece may now also take as long as a sync did before the zeros began, up to 5 ms, while syncs stay within one and a half times that.
One store took 40 entries a millisecond for 10 s, on a very busy host, old and new in turn. Each millisecond's entries count the sync that covers them.

| ms | before | after |
|---|---|---|
| mean | 11.1, 8.2, 8.5, 8.7 | 6.1, 5.8, 5.4, 6.2 |
| p99 | 54, 43, 35, 33 | 22, 30, 27, 25 |
| bytes written, over the log's | 1.01 to 1.05 | 1.69 to 1.82 |
| mean with both at once | 10.5, 14.3, 56 | 8.2, 12.1, 23 |

In the last pair neither wrote zeros, which shows the noise. Four earlier runs of the new build alone had means of 11.8, 6.4, 7.6 and 8.1.
Three pairs of runs on disks that were capped at twice the load said nothing, since the host was saturated. The lab's "written" overstates the zeros: the kernel counts a whole large folio for each small write.

## What gained little: fewer hand-offs

| change | what it does |
|---|---|
| queue | A goroutine that finds the core busy leaves its event. A flush follows its events before any other, so that a signature cannot come to wait for a second sync. |
| yield | The sync runs on the thread that asked for it, and the flush goes to the one that is waking. |
| timers, pushes | The sweep sleeps on its timer itself, and a push leaves its message to whoever is writing. Each removes a row of the first table. They were not timed, and are in all rows below. |

Runs in turn differ by more than these changes do. So one build switched between variants every 300 ms of a run, on all voters together, and counted each apart.
That was `steady` on a 32-core VM with no other work, three times. Times are the voters' mean from intake to receipt, in ms.

| | in memory | on one shared disk | its sync stage | a voter's cores there |
|---|---|---|---|---|
| a plain lock | 18.95, 18.48, 18.46 | 22.23, 20.21, 20.34 | 1.57, 0.97, 0.98 | 2.62, 2.72, 2.74 |
| queue | 18.75, 18.42, 18.44 | 22.46, 19.87, 20.34 | 1.64, 0.87, 1.02 | 2.67, 2.66, 2.72 |
| **queue and yield** | 18.75, 18.38, 18.46 | 22.11, 19.84, 20.37 | 1.39, 0.78, 0.88 | 2.65, 2.66, 2.70 |
| queue, with events before the flush | 18.69, 18.36, 18.46 | | | |
| queue, with cuts that ignore strain | 18.73, 18.36, 18.46 | 22.54, 19.80, 20.07 | 1.74, 0.85, 0.91 | 2.66, 2.62, 2.68 |
| queue, with a sleeper that quietens the runtime's monitor | 18.74, 18.36, 18.40 | | | |
| queue, with [no sync of `head`](run-to-completion.no-head.patch) | | 21.63, 19.62, 20.03 | 1.38, 0.80, 0.86 | 2.61, 2.57, 2.63 |

So they gain about 0.1 ms, and hardly any CPU. On a saturated host, in two runs, no variant could be told from another.
Dropping the sync of `head` gains 0.3 to 0.8 ms on a shared disk. It stays, since nothing else finds damage to the last votes after a power cut if the notary is lost too.

## What lost

| option | result |
|---|---|
| Fewer threads | The leader's mean was 18.7 ms with eight, 20.1 with four, 20.8 with three and 33.1 with two, for 2.3, 2.3, 1.9 and 1.5 cores (one run, switching). |
| Three threads on three processors, to keep those awake | 28.7 ms in that run. |
| Waking every processor each 0.1 ms | 28.1 ms against 22.1, on five crowded cores (one run). |
| Two or four syncs at once | Means of 3.9, 4.7 and 5.5 ms with one; 4.2, 4.4 and 4.4 with two; 4.3, 7.1 and 3.6 with four, for more CPU. That was a small program on a busy disk. It may win on a network volume. |
| Calling the notary beside the sync | Not built: [it lets a voter vote twice](notaries.md). |

## Wrong guess, and what is left
We expected the voter's loop to be the limit, in time and in CPU. **Both targets are still missed.** On calm VMs the scheduler is 7 to 9% of a voter, the links' sending 6 to 8%,
the journal with its zeros about 15%, and checking certificates 3%. In the follower's trace the goroutines' own work is 1.6 cores, which is already more than etcd's 1.3.
Only fewer cuts would remove much of it, and those [cost latency](cut-interval.md).
