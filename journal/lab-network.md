# How the lab delays traffic

## Problem
The latency targets are 5 ms above the network's floor, so a delay line that is a millisecond late on each crossing
would use up much of the margin. The kernel here has no netem, and the lab must run with no privileges, so the delay is
added in user space: a SOCKS5 proxy for nodes and a dialer for clients.

## Waking on time
`tally-lab calibrate --each 2s`, one run each, on a 32-core VM with a load average under 3. The figures are round trips
to an echo server less the nominal 12 ms, as p50 / p99 in milliseconds. A bare socket takes 0.3 / 0.5 when idle,
0.15 / 0.3 for the stream and 0.2 / 4.0 for the clients.

| how a line sleeps | idle, 100 messages/s | one stream, 40 MB/s | 300 clients, 40,000/s |
|---|---|---|---|
| Go timers alone (today's code without `remind`) | 1.71 / 2.97 | 1.19 / 2.38 | 0.30 / 2.59 |
| One timerfd and a heap that wakes every sleeper (commit 863648c) | 0.96 / 1.34 | 0.53 / 0.87 | 0.68 / 3.12 |
| The same, waking early and spinning (not committed) | 0.72 / 1.25 | 0.51 / 0.89 | 0.59 / 3.07 |
| **Go timers, and a timerfd that ends the runtime's wait** | 1.07 / 1.39 | 0.58 / 1.10 | 0.31 / 2.33 |

An idle Go runtime waits for its timers in whole milliseconds, so timers alone are worst on quiet links. One goroutine
that wakes all sleepers is worst under load, because waking a thread costs about 100 µs on this VM and it pays for each
in turn. The combination is near the best in both. Spinning gained a quarter of a millisecond on an idle link, which did
not justify a core's worth of heat in every run.

What is left is the wake-ups of the threads on the way. It is not subtracted: bytes are never early, so every figure errs
against Tally.

## Stamping on arrival
A crossing's delay first ran from when the relay had woken and read the bytes. It now runs from the kernel's stamp of their arrival, so
that wake-up falls inside the delay. A read gives the stamp of its last bytes, so none is early. One `calibrate --each 1s` of each:

| p50 / p99 | idle | one stream, 40 MB/s | one stream, 200 MB/s |
|---|---|---|---|
| from the read | 0.90 / 2.97 | 0.47 / 0.96 | 0.63 / 1.07 |
| from the kernel's stamp | 0.66 / 0.95 | 0.36 / 0.72 | 0.49 / 0.81 |

## The collector
The lab collected its garbage every two seconds, for 15 ms. All clients and delay lines stood still together, which real ones would
not, and that was about 1% of the time: just enough to be the p99. The lab now makes up to 4 GiB of room before the load, and touches
it, since fresh memory costs up to 10 µs a page on these VMs. In `steady.json` cut to 7 s, the p99 in region a went from 23.6 to 20.3 ms
(one run each). The peers' trials get the same room. Tally's figures from before commit 90e0fb9 include those pauses.

A longer or faster run still collects: about every eight seconds at 200,000 commands/s. We tried starting each collection early, far from the
runtime's limit, so that no goroutine would have to help it (not committed). They helped just as much: 56 to 71 ms of CPU, against 61 to 96.

## Threads
The clients' column has a p99 of milliseconds even on a bare socket. The cause is the runtime, not the lab's code:

| GOMAXPROCS | bare p99 | with 12 ms, p99 | cores busy with 12 ms |
|---|---|---|---|
| 32 | 3.84 | 2.33 | 8.6 |
| 8 | 0.39 | 0.65 | 5.1 |
| 4 | 0.30 | 4.42 | 3.7 |

So the lab limits its own threads to what the load needs. A calibration says little about a busy machine, so each report
also gives the lateness of every delivery in that run, and of the load generator.

## Drops
A proxy cannot drop packets, and discarding bytes would corrupt the stream in a way that TCP never does. A dropped link
holds its bytes and its close, stops reading when a send buffer's worth is queued, and resumes when it heals. Closing the
connections instead was only reasoned about: it tells the node at once what a partition hides.

## Wrong guesses
- Every client connection first went through a pipe and a relay, also where its link had no delay. That cost two
  goroutine hand-offs each way, and the pipe alone was 9% of the lab's CPU in a profile of `steady.json`. A direction
  now uses its socket until its link first meets a fault.
- One machine was expected to carry all the clients of a run across machines. With eight cores it sent up to 443 ms
  late at p99, so the load can now be shared.
