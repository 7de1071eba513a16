# Fewer hand-offs between a voter's threads

## Problem
[A voter's profile](throughput.md) was a quarter system calls and a fifth the scheduler. A message on its way through a voter changed
threads several times: its reader slept on the core's lock, and what the core sent woke a writer for each peer.

## Options
| commit | what it does |
|---|---|
| 0d29e7e | a lock around the core, a goroutine that writes each connection, Go's timers, a sweep of the clients each 250 µs |
| 275b57b | An event that finds the core busy is left to whoever runs it. That goroutine writes small messages itself, without waiting. Clients are swept when a batch is due, and a `timerfd` keeps the time. The busiest goroutines sleep on futexes and blocking sockets |
| **ef6db4d** | the same, but goroutines sleep on channels and in Go's poller again |

The runs alternated, under one build of the lab, on a 32-core VM with the data in memory. Times are in milliseconds.
CPU is the three voters' seconds for 100,000 commands, start and warm-up included. Every command was saved and every check held.

`steady.json`, cut to 12 s:

| commit | p50 | p99 in a | p99 in b | p99 in c | p99.9 | CPU |
|---|---|---|---|---|---|---|
| 0d29e7e | 14.8, 14.9, 14.8 | 15.5, 15.6, 15.4 | 15.9, 16.0, 15.8 | 25.9, 26.1, 25.8 | 26.2, 26.5, 26.1 | 10.7, 11.5, 10.7 |
| 275b57b | 14.7, 14.7, 14.7 | 15.4, 15.3, 15.2 | 15.8, 15.6, 15.6 | 25.7, 25.6, 25.6 | 26.0, 25.9, 25.9 | 9.6, 9.2, 9.3 |
| **ef6db4d** | 14.7, 14.7, 14.6 | 15.4, 15.4, 15.2 | 15.7, 15.7, 15.6 | 25.7, 25.7, 25.6 | 26.0, 26.0, 25.9 | 9.8, 9.6, 9.1 |

The same at 200,000 commands/s for 10 s, with one learner:

| commit | p50 | p99 | p99.9 | CPU |
|---|---|---|---|---|
| 0d29e7e | 16.3, 16.3, 16.2 | 28.1, 28.0, 27.7 | 40.0, 38.7, 34.6 | 4.5, 4.5, 4.4 |
| **ef6db4d** | 16.7, 16.7, 16.8 | 29.2, 28.5, 30.0 | 42.3, 39.0, 43.0 | 4.1, 4.2, 4.0 |

## Decision
The change saves about a tenth of the CPU, and 0.2 ms of p99 at 40,000 commands/s. At 200,000 it costs 0.4 ms at the median and about 1 at p99.
We kept it, because CPU is the target that is missed.

## Wrong guesses
- Futexes and blocking sockets. Their runs lie among those without them, and they took about 280 more lines.
- That these runs show a gain over 9ff83f4's p99 of 17.6 / 18.0 / 28.0. That was another VM: on this one 0d29e7e already meets the target.

## Measured again, on separate machines
Each trick had to earn its place on seven VMs: three voters of 8 cores, a spare, and a client machine in each region, with the reference delays between them.
`steady.json` was cut to 9 s with no learners, and the three variants alternated, three runs each. CPU is each voter's seconds.

| variant | p50, ms | p99, ms | CPU of a / b / c, median |
|---|---|---|---|
| as it was | 19.9, 20.2, 18.6 | 33.0, 36.0, 32.8 | 15.6 / 21.8 / 20.3 |
| **a plain lock and Go's timer** | 22.2, 19.4, 19.3 | 32.3, 33.4, 31.8 | 14.6 / 22.5 / 20.9 |
| a goroutine for each client, in place of the [sweep](client-sweeps.md) | 20.1, 20.0, 22.5 | 33.8, 35.1, 32.1 | 18.4 / 26.2 / 24.8 |

Handing events to whoever held the lock, and the voter's `timerfd`, gained nothing beyond the runs' spread, and are gone. The tenth of the CPU that was
credited to them above must have come from the other changes in that commit. The sweep saves 0.3 to 0.5 of a core on each voter, and stays.

Two more deletions were not timed apart. Our own tables for Ed25519 had saved about 60 µs a block; `crypto/ed25519` now takes 0.13 of a core on each voter at 40,000 commands/s.
vtprotobuf's generated code replaced the two hand-written parsers, and also took reflection out of encoding. That deletion brought a bad bug, which the checker found within about an hour:
the old parser emptied the shared request before each use, and the new code emptied it only after a success. Commands before a malformed byte then went out under the next stream's name.
