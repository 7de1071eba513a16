# Reading clients in sweeps, and where a command's time goes

## Problem
A voter spent about a core of its 2.5 on reading commands and writing receipts, for 13,000 commands a second from 100
clients. Most of that was not the reads: each command woke a thread, which woke another, and then read a second time to find
the socket empty. We also did not know how much of the 4 ms above the network's floor was spent outside the voter.

## Where the time goes
A throwaway patch stamped each command in a shared memory file: when it was scheduled, given to `Voter.Submit`, reported by the
voter, and verified by its client. All runs here are `steady.json` cut to 7 s, with the data in memory, on a 32-core VM whose
last eight cores did other work. Times are p50 / p99 in milliseconds.

| | to `Voter.Submit` | from the outcome to a verified receipt | both |
|---|---|---|---|
| at commit 824ca7d, under `perf` and on a busy machine | 0.47 / 5.9 | 0.50 / 3.1 | 1.06 / 8.4 |
| with the lab's collector kept out ([lab-network.md](lab-network.md)) | 0.31 / 1.3 | 0.32 / 1.0 | 0.65 / 1.9 |
| with sweeps too | 0.48 / 1.2 | 0.33 / 0.9 | 0.82 / 1.8 |

So the tail outside the voter was the lab's garbage collector, and the median is a chain of several wake-ups of threads.

## Options
Three alternating runs each at commit d1613d1. The first row is that commit with `sweep.Adopt` made to fail, which is also
the path of a system other than Linux.

| reading | each voter's CPU s | p50 | p99 in a | p99 in b | p99 in c |
|---|---|---|---|---|---|
| a goroutine for each connection | 15.8 to 16.4 | 16.2, 16.2, 16.5 | 19.0, 19.3, 20.4 | 19.3, 19.4, 20.3 | 29.3, 29.1, 31.3 |
| **one goroutine, a sweep each 250 µs** | 13.7 to 14.3 | 16.4, 16.4, 16.3 | 19.1, 19.0, 19.2 | 19.6, 19.6, 19.5 | 29.5, 29.4, 29.4 |

Sweeps save 0.3 core for each voter, and cost about 0.2 ms at the median. The sockets leave Go's poller altogether: while they
are in it, each arrival wakes a thread even if no goroutine waits. `crypto/tls` carries on after a temporary error, so it runs
over a socket that never waits. Writes never wait either, since TLS may write an alert while it reads.

Periods of 130, 250 and 400 µs took a command to `Submit` in 0.45, 0.49 to 0.55 and 0.64 to 0.66 ms at p50 (two runs each). Their
end-to-end latencies differed less than two runs of one did. A command waits for its batch anyway, so the time until it is sealed matters more.
For region c that was 0.66 and 0.72 ms without sweeps, and 0.84 twice with them. With a period of 300 µs and a batch due at every sweep it was 0.72 and 0.75.

Requests and responses are also parsed in place now, and checked against the protobuf library by fuzz tests. That was not timed apart.

## Reads
A balance read that asks for no freshness now runs on the goroutine that read it, answers that are ready together share a write, and other reads
reuse goroutines whose stacks have grown. Three alternating runs of 2,000 balance reads a second, each build with its own lab:

| | p50 | p99 |
|---|---|---|
| commit 824ca7d | 0.69, 0.63, 0.69 | 3.74, 2.26, 2.79 |
| commit eb9de01 | 0.56, 0.59, 0.57 | 2.11, 2.49, 2.61 |

One run at a quieter moment had a p99 of 1.5. A learner holds its readers' lock for about 6% of the time, while it applies blocks.

## What did not help
- Starting a writer of receipts for each 4 streams and not each 16: the way back fell from 0.33 to 0.30 ms, for 0.4 more CPU s (one run each).
- The command line. Of its time, a third is the start-up of libraries, spread over dozens of packages, and much of the rest is page
  faults and the TLS handshake. Two patterns with counted repeats took 1.4 ms to compile, and were the only cheap gain.

## Wrong guesses
- [An earlier trial](client-transport.md) found little gain in an epoll loop. It ran on a busy machine, where threads were awake anyway,
  and that is the likely reason.
- A barrier read's 11 ms were blamed on the pauses between nonces. They were the voter's feed gathering entries for 10 ms.
- A burst of 10,000 commands was thought to wait for the lab. Its last commands reach the voters after about 20 ms, but region a has its last
  receipts only after 48: the voters work a burst off at about 300,000 commands a second.

## Known limit
All framed streams share the one reader. A client that floods it with malformed commands delays the others by the time
that 64 KiB of those, or one whole request, take to refuse.
