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
