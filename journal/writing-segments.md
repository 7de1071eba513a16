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
time). The likely cause is the first use of each page of the VM's memory. Eviction would avoid that, but sends
catch-up and history reads to the disk.
