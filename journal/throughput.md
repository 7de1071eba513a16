# What limits the rate, and where the voters' CPU goes

The targets were 200,000 commands/s with p99 under 50 ms, and half of etcd's CPU at 40,000. [docs/performance.md](../docs/performance.md) says where they stand.
Up to "The second pass", each figure is one 8 s run with one learner on a quiet 32-core VM, at commit 0bf518d, unless it says otherwise.

## CPU

| load and voters' setting | cores for each voter | p50 / p99, ms |
|---|---|---|
| 2,000/s | 1.0 | 16.6 / 28.0 |
| 40,000/s from 3 clients, 6 threads, `GOGC=1000` | 1.6 | 17.6 / 29.5 |
| 40,000/s from 300 clients, 3 threads, `GOGC=1000` | 2.1 | 17.4 / 29.5 |
| the same with 6 threads and the data in memory | 2.2 | 16.9 / 28.8 |
| the same with 6 threads, on disk (*) | 2.5 | 19.6 / 37.8 |
| the same with Go's defaults: 32 threads, `GOGC=100` (*) | 2.7 | 20.2 / 37.3 |

(*) The first runs on a fresh VM, whose tails are probably not the setting's doing.

Half of etcd's is 0.7 cores for each voter. A core goes on cutting, syncing and signing up to a thousand times a second,
whatever the load, about 0.5 on a read and a write for each client's command, and about 0.6 on the data. The profile
is flat: system calls are a quarter, the scheduler a fifth, and signatures under a tenth. Reaching the target would take
cuts several milliseconds apart, at the price of the latency that matters more; that was not built.

Voters now use eight threads at most and let 256 MiB of garbage build up. Three threads were cheapest at 40,000/s, but a voter
keeps four cores busy at 160,000. The gain from this change alone was not measured apart, and is within the runs' spread.

## Rate

| offered, with 8 threads and `GOGC=800` | p50 / p99, ms |
|---|---|
| 80,000 | 18.8 / 31.5 |
| 120,000 | 21.5 / 37.7 |
| 160,000 | 26.9 / 46.4 |
| 200,000 | 305 / 9% refused |
| 200,000, data in memory | 31.0 / 73.8 |

Near 200,000, timing probes on a busy VM showed the one goroutine that applies blocks busy 60 to 85% of the time, and the core's
lock held about 65%, in lumps of up to 100 ms. Capping a batch at 192 KiB, so that the stages would overlap (commit 323b6a7),
saved 177,000/s against 182,000 without, at a load average of 90. It was taken out.

## A wrong guess: short runs

The 8 s runs promised 160,000/s, and 30 s runs held only 100,000. At 140,000 the run broke down after 23 s, and
`failover.json` after 32 s: both when about 16 GB had been written. Four plain synced writers then showed that the
VM's disk drops from 1,200 to 300 MiB/s after 14 GiB. Four copies of 300 MiB/s are about 60,000 commands/s. With the data in
memory the stalls vanish: the longest gap of `failover.json` goes from 530 and 702 ms to 82, and the p99 of `herd-one-machine.json` from 790 ms to 38.

We tried to keep the learners from filling the slowed disk's queue, by having each wait for its last 256 KiB to be written before it starts
the next (`SYNC_FILE_RANGE_WAIT_AFTER`; not committed). The gap was still 635 ms in one run. At 100 MiB/s the disk is too slow for the three
voters alone. That call can also take a write error that the next sync should have reported.

## The second pass

Each figure is one run of 8 to 10 s on a 32-core VM that was busy with other work, so small differences mean little.
[cost-of-an-entry.md](cost-of-an-entry.md) has the applying side, [client-transport.md](client-transport.md) the clients', and
[a-shared-disk.md](a-shared-disk.md) the disk's.

### Rate, at 200,000 commands/s with the data in memory

| step | the core's lock is held | p50 / p99, ms |
|---|---|---|
| after the cheaper applying (b911bbf) | 80% | 123 / 306 |
| the id window in flat tables, batches copied once at their size, and clients read in sweeps (e359c1a) | 52% | 28.7 / 78.6 |
| the same code in a quieter minute | | 24.5 / 48.0 |
| that with 16 threads | | 24.9 / 43.3 |
| that with `GOGC=400`, which became three seconds of garbage (4c8b3d4) | | 22.1 / 38.6 |

A Go map cost 0.55 µs for each id, nearly all of it misses in the cache, since the core runs on whichever thread has a message.
The intake's growing buffer allocated three times the commands' bytes. At 260,000/s, 3% were refused.

### Latency
A voter used to hash and sign a cut, for 0.2 ms, before it sent it or began its sync. `Hasten` sends and syncs first. A small batch is now
sealed by the goroutine that brings its last command, which spares waking a thread. Neither was timed apart from the changes around it.

### CPU at 40,000 commands/s

| voters' setting | CPU s for 100,000 | p99 in a / b / c, ms |
|---|---|---|
| 8 threads, data in memory | 14.6 | 16.5 / 17.4 / 27.5 |
| 4 threads | 14.3 | 18.1 / 18.6 / 28.8 |
| 3 threads | 13.7 | 17.0 / 17.6 / 28.1 |
| 2 threads | 12.2 | 24.1 / 26.8 / 34.7 |
| 3 threads, pinned to 3 cores | 11.5 | 20.3 / 20.6 / 30.3 |
| 8 threads, on disk (two runs) | 17.8, 17.7 | 24.2 / 25.6 / 35.9 |
| that with a cut every 4 ms and a sweep every 1 ms (two runs; not committed) | 12.4, 12.7 | 25.0 / 26.0 / 36.4, and 2.7 more at p50 |

Half of etcd's is about 5. Even at a quarter of the cuts Tally uses 12, so the earlier guess that longer cuts would reach the target was wrong.
At 200,000/s it uses 5.0 to 5.3, because each read, write and wake-up then serves five times the commands. What remains at 40,000 is a
TLS read and write for nearly every command of 300 clients, where the peers are handed one batch for each region, and work that takes about
four times as long as in a benchmark, because it starts on a cold core. We kept the setting with the best latency.
