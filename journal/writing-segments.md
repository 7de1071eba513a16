# How segments are written

A voter's sync is on the path of every receipt, about a thousand times a second. In the scenarios the three
voters also share one disk with eight learners, all writing 40 MB/s.

`BenchmarkSharedDisk` is that load with nothing but the store. Commit `2c25012` has each option behind
`TALLY_STORE_TRIAL`. Each figure is the median of six runs of 6 s, in milliseconds from `Stage` to the end of
`Sync`, on an otherwise idle 32-core VM with ext4.

| Option | p50 | p99 | p99.9 |
|---|---|---|---|
| **Plain appends, with write-back started every 256 KiB** | 0.62 | 1.95 | 2.8 |
| The same, leaving write-back to a learner's own sync (`lazy`) | 0.60 | 69 | 116 |
| Voters' files made with `fallocate` (`allocate`) | 0.56 | 1.94 | 3.0 |
| That, and direct writes (`allocate,direct`) | 0.52 | 1.96 | 2.8 |
| Old segments dropped from the page cache (`evict`) | 0.62 | 2.10 | 4.0 |

What matters is the neighbours. A learner that gathers a second of writes and then syncs puts 40 MB in front
of the voters. Starting the disk on each piece at once (`sync_file_range`) removes that, so every large file that
the store or a restore writes does it.

I expected appends to be slow, since each sync must also record the file's new length. It cost 0.06 ms at p50,
and direct writes saved 0.04 ms more. Neither moved p99. They would cost room up front on every node, aligned
buffers, and a page cache that the feed reads from. Plain appends won. This ext4 had no journal; on one with
a journal preallocation may gain more, which was not measured.

The very first run on the fresh VM was the worst for plain appends (p50 0.95, p99 4.1, and three times the system
time). The likely cause is the first use of each page of the VM's memory. [Eviction](a-shared-disk.md#the-page-cache) now avoids that.

## Zeros ahead of the log
That benchmark misled. In `steady.json` a voter's sync took 1.1 to 1.5 ms, and the syncing goroutine was busy 89% of the time, so each
vote also waited for the sync before it. `fallocate` had gained nothing because a write to its blocks still changes the file's extents.
Only an overwrite spares the second trip to the disk. We first ruled zeros out on paper: 120 MB/s more on a disk that was already the limit,
for a guessed 0.3 ms. A twenty-line trial showed that to be wrong.

Alternating 10 s runs of `steady.json` on a busy 32-core VM. The first two pairs are of the trial, and the others of the code as it is. Times in ms.

| | append | zeros first |
|---|---|---|
| voter a's sync, p50 | 1.40, 1.46, 1.49, 1.14 | 0.74, 0.84, 0.66, 0.71 |
| its p99 | 7.0, 7.0, 6.3, 5.0 | 3.7, 3.6, 3.4, 3.1 |
| a command, p50 | 23.3, 22.4, 21.8, 20.3 | 19.9, 20.2, 19.3, 18.7 |
| its p99 | 50.7, 39.0, 36.8, 34.4 | 34.7, 35.1, 32.9, 32.6 |

The price is twice the bytes written, which wears a disk, and 4% more CPU. So only a voter that syncs 20 times a second does it, only below
80 MiB/s, and it gives way on a congested disk. The zeros go into the next segment, so that they never grow the file that is being synced.

## The zeros were taken out again
They doubled what a voter writes, on the resource that limits the rate, and the goal became 1.2 times the log. The table above is
what that gives up on a fast disk: about 0.7 ms of each sync, and 2 to 3 ms of a command's median.

On a slow disk they had gained nothing that we can measure. These are alternating 6 s runs of `steady.json` with no learners and each voter's disk held to 60 MiB/s,
before and after "Stop writing zeros ahead of the log, and drop disk turns and rests". Every command was saved in each. The 32-core VM had a load
average of 50 to 150, so the spread is the machine's, and neither build is shown to be faster.

| p50 / p99 in ms | | | |
|---|---|---|---|
| zeros | 34 / 78 | 24 / 39 | 23 / 39 |
| plain appends | 25 / 40 | 32 / 59 | 56 / 92 |

The files now hold each byte once (`TestABusyVoterWritesEachByteOnce`). Counted in the 4 KiB pages that reach the disk, a voter at 40,000
commands/s wrote 427 MB for about 333 MB of log, which is 1.28 times. Each sync writes the last page of the one before again.
Padding each sync to a whole page would halve that waste, but put it into the files. We did not try it.

## The 1.28 had the index in it
The lab's meter took every segment file for the log's, and the index is kept in segments too. Nothing in the store changed. In one run of 8 s at 40,000 commands/s on ext4,
for 330 MB of entries, a voter sent its disk 377 MB of log (1.14 times), 47 MB of index (0.14) and one snapshot of 33 MB. So the log alone is within 1.2, and with its index it is still 1.28.
Of the log's own 0.14, 0.09 is in the files, mostly the results, and 0.05 is pages written again. That last part goes by syncs and not by bytes, so a light log pays far more:
at 2,000 commands/s of 250 bytes, with syncs that cost nothing, log and index came to seven times the entries.
