# What a crowd's command costs, and what limits the peak

## Problem

The goals are 300,000 commands/s from 5,000 clients, and 600,000 from a few, both with p99 under 50 ms. All data here is in memory.
At d555b58c a quiet 32-core VM did not hold 150,000/s from 5,000 clients: p50 was 2,110, 211 and 318 ms in three runs of 12 s, with no learner or fault.

## The roofline

One of 5,000 clients sends a command every 17 ms, so each has a request and a response of its own. 32 cores allow 107 µs a command at 300,000/s, if all are always busy.

| µs a command | at best | measured at 110,000/s |
|---|---|---|
| TCP alone, both ends (`BenchmarkBareSockets`) | 21 to 25 | within the rows below |
| The clients and the lab, beyond that | 20, estimated | 95 |
| Three voters: the log, as in a flood | 35 to 47 | 118 for this row and the next |
| Three voters: the connections, beyond TCP | 6, estimated | |
| Two learners | 14, estimated | not run |
| **All** | **about 100** | **213** |

So one such machine has no room for that rate, even if the connections cost no more than their floor. The voters' share should fit machines of their own, which was not tried.
The measured column includes wake-ups and cuts, whose cost for each command falls as the rate rises.

A connection's state has left the cache by its next message, and on these VMs a miss takes about 0.4 µs, or over 1 when the host is busy.
The same client takes 27 µs a command among 500 on two cores, and under 5 when it has thousands under way.

## Why it collapsed

A client that leaves its region's voter sends its packets through the lab's carrier, which then takes a fifth to a quarter of the lab's time. After any stall many did, and so kept the stall going.
Late commands also made each client's timer fire every 5 ms, which was 15% of the lab. And a receipt that is over 250 ms late needs its tile read and hashed again, which was up to 9% of the voters.

## Changes

The first three were timed together, on a quiet VM at 110,000/s, in turn with the build before. p99 went from 81, 99 and 47 ms to 50, 52 and 44.
**The CPU did not fall:** the lab took 120, 128 and 125 s before, and 126 each time after. Figures for single changes are from a busy host, with both builds running at once on the same cores.

| change | by itself |
|---|---|
| A lone request is written by a raw call, from reused memory | 24.8 objects a command fell to 15.7, and the client's time from 90 µs to 86, in one run |
| A connection's layers lie together, and messages are read into shared buffers | Within the noise |
| A sender in the lab that is 1 ms late leaves its clients' writes to other goroutines | Not timed apart. It is the likeliest cause of the better tail |
| A light client's queues and routes lie in its router | Three objects fewer. 99, 104 and 96 µs against 99, 106 and 107, at 4,000/s |
| Voters' datagrams wake no worker of the lab | At 2,000/s the lab switched threads 6,800 times a second against 7,500, in one run |
| A voter that sends over 60,000 responses a second names no leader, so that its clients take no detours | Not timed. A detour doubles or triples their messages |

## The leader's loss

`national-peak` at 100,000/s for 45 s, with the kill at 15 s, never recovered on a quiet VM: p99 rose to 19 s, and 170,464 commands were refused. Each row is one run.

| cause | change | what was seen |
|---|---|---|
| One worker carried all the packets of a region's clients, which is work for about 1.6 | A worker for each 25,000 commands a second, not 75,000 | p99 was back near 150 ms after four seconds. But it collapsed again while the voter caught up, and 189,593 were refused |
| Go preempts each worker after 10 ms, into the queue behind the clients' goroutines. The voters then lose each other and their notaries, which makes the clients busier | A worker renews its own turn every 8 ms | In `BenchmarkATripBesideACrowd`, in turn, frames were late by 225, 299 and 298 ms before, and 13, 3.3 and 1.5 after |

On five cores of a busy host, 800 clients at 8,000/s did not recover in two runs before the second change, and saved everything in one run after it. That build also gave active streams more credit, and the host's load differed.
**The full run has not been seen to recover.** At 29fa2ae2, on a VM whose host was busy, it refused 603,000 commands, from 26 s to the end. A run before it ended with no report, perhaps for lack of open files.

### Three smaller runs
These had 20 commands a second from each client, two learners, few reads and no retention, at 53cbfcb1 on a busy host. Each is one run. **None showed a collapse that the kill began, so the cause is not proved.**

| cores | commands/s | before the kill | after it |
|---|---|---|---|
| 4 | 6,000 | p50 130 to 590 ms, beside other work | Everything was saved, and p50 ended near 60. |
| 4 | 16,000 | The cores were nearly full, and commands were refused. | No command sent from 3 s after the kill was refused. p50 fell to 265 while the voter was away, rose to 900 after its return, and took 17 s from then to reach 200. |
| 32 | 60,000 | p50 was already 2.4 s. | It stayed overloaded, and 210,739 were refused in all. The lab's own network was late by 75 ms at p50 and 1,094 at p99. |

Our best guess is a lack of spare CPU on one machine. By the roofline, 100,000/s with two learners takes about 23 cores, before the reads, the archive and any time that the host withholds.
The kill then sends a third of the clients through the carrier, which took 24% of the lab in the third run, and the return adds a catch-up. A backlog drains only on what is left.
Handshakes were 5% of the lab there and 2% of a voter, so they are not the main cost. Hedges and resends were not counted. Separate machines for the clients would settle it.

## Not built

- **Sweeps in the client.** They would spare a wake-up and an empty read for each response, about a tenth of a saturated crowd's time. Only a process with thousands of clients would gain.
- **Holding receipts back to join them.** Ten milliseconds would spare 37% of the responses, and under a tenth of the whole.
- **One connection for the clients of a process.** It would make the lab cheap, and no longer show what 5,000 connections cost a voter.
- **Huge pages for a voter's heap,** tried again: 21.9 and 18.1 µs for three voters against 18.9 and 17.4, and with a crowd 53.5 against 51.3.
- **The carrier in a process of its own.** The lab's collector still stops its workers, which may then wait behind the clients once.

## A few busy clients

Before applying was made cheaper, a quiet VM saved 332,000 to 343,000 a second of 350,000, with seven cores for each voter. The stage "applying" held the queue, at a mean of 14 ms and a p99 of 54.
Offered 600,000, it saved 316,000 to 351,000. A voter took 15.6 µs a command, and one profile on a busy host shows no large part:

| part of a voter | share |
|---|---|
| The links: the kernel, AES-GCM, copies, and hashing what arrives | 27% |
| Go's scheduler, monitor and collector | 14% |
| The applying goroutine | 13% |
| Hashes of rows, state and owners' chains | 13% |
| New pages for files in memory, and writing them | 11% |
| Tiles and the tree of results | 7% |
| The way from the clients to the lane, and back | 7% |

Across those, copies are 9%, CRCs 4%, allocation 5% and page faults 4%. No single copy is over 1%.
A busy client takes 4.3 to 5.6 µs. Over half is hashing, encrypting, copying and writing the bytes, and checking receipts.
