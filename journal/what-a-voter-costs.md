# What a voter costs at 40,000 commands a second

## Problem
Three voters took about twice etcd's CPU, and their threads then queued behind each other on a busy host. The aim was half. **That was missed by far.**

## Method
All figures are indications, from twelve cores of a shared VM with Ice Lake processors, with data in memory unless a row says otherwise. Profiles are by `perf`, and include the kernel.
The same build's median moved by 5 ms between runs. But the two followers take the same CPU to within 2%, so a local change was run on b alone, and compared with c in that run.
A change to all voters was [switched every second](cut-interval.md#following-the-strain-sooner).

## The floor here
A saturated voter took 19 µs a command, twice what it did on the Zen 5 where the roofline of 4.3 was computed. So 40,000/s needs 0.77 of a core if cuts cost nothing, and a voter took 2.1 to 2.2.
Half would have left a third of a core for a thousand cuts. At only 8,000/s a voter took 1.66 cores with a cut each millisecond, and 1.26 with one every 2 ms.

| share of a voter at cd3ab0ec, % | 3 clients, real packets | 300 clients, a learner, TCP, a disk |
|---|---|---|
| Applying, the index and the state hash | 14 | 17 |
| Endorsing results and rows to the other voters; the feed | 13 | 16 |
| The core's turns, with its signature | 13 | 9 |
| Go's scheduler, monitor and stacks | 12 | 8 |
| The links, both ways (parity 3.5) | 12 | 6 |
| The journal, with zeros or pages ahead | 7 | 10 |
| Checking certificates | 5.5 | 1.4 |
| Hashing batches | 5.5 | 4 |
| The clients' sockets, and their receipts | 5 | 21 |
| Calling the notary | 3 | 1 |

The second run was saturated, so it merged most blocks. No function had over 9%. A voter switched threads 10,000 to 21,000 times a second, more on a calmer host, and a write that woke another process took about 25 µs.

## What gained
| change | by itself |
|---|---|
| [Cuts follow the strain sooner](cut-interval.md#following-the-strain-sooner) | 3 to 18% of a voter, and up to 7 ms of the median, on busy hosts and real disks. Nothing on a calm one. |
| A table of multiples for each signing key | 25 µs a signature against 76 in the benchmark. Certificates fell from 5.5% of a voter to 2.2, with somewhat fewer cuts. Two checks lie on each receipt's way. |
| The parity looks up its products by a symbol's length, and not by its coefficient | 4.5% of a voter against 3.6. The table was missing the cache. |
| A writer of receipts, and a notary's call, take their whole stack at once | Growing stacks fell from 0.7% of a voter to 0.3. |
| That, and two threads for a notary in place of twelve | 2.4 CPU s against 2.8, and 0.62 ms for the stage against 0.69. It has four, which was not timed apart, so that several syncs leave one for the network. |

The tables had been [taken out twice](where-the-milliseconds-go.md#options-that-lost), since nobody's belief should rest on curve arithmetic of ours. That still holds: only nodes use them, and clients and audits check everything again with `crypto/ed25519`.
A client therefore still spends about 0.2 ms on each certificate. A signature that a table refuses goes to the standard library too, so a flipped bit in a table costs only time.

With the tickets and the cheaper applying of the same day, `steady` with one learner and 100,000 accounts ran in turn, for 7 s:

| | p50 | p99 in a / b / c | a voter's cores |
|---|---|---|---|
| cd3ab0ec | 47.3, 42.9, 41.3 | 59 / 69 / 82; 56 / 68 / 76; 53 / 60 / 71 | 1.96, 1.94, 1.97 |
| after | 28.2, 28.0, 35.0 | 39 / 41 / 51; 41 / 45 / 52; 48 / 51 / 64 | 1.87, 1.83, 1.91 |

Most of that is the tickets'. Both builds nearly filled the twelve cores, and **the CPU hardly fell:** a voter that has time to spare merges fewer syncs, blocks and endorsements.
At 8,000/s, which left room, with tickets and while the intervals of cuts took turns, p50 was 16.2 and p99 17.7 / 18.9 / 29.0.

## What lost
| option | result |
|---|---|
| [A heap that is touched at the start, in huge pages](what-a-voter-costs.lost.patch) | 3% less CPU than the same heap in small pages. The first second's p99 was 129 in one run and 52 in another, against 44 to 50 with a cold heap. An idle voter holds 800 MB. On another VM it had cut that p99 from about 290 to 65, at 60,000/s; we infer that its host provided memory only at first use. |
| [The sweep on a thread of its own, asleep in the kernel](what-a-voter-costs.lost.patch) | 2% more CPU, and a fifth more switches. |
| A timer slack of 1 µs, since Go sleeps 3 µs before it takes a goroutine from a busy thread, and Linux makes that 55 | A tenth fewer switches and 0.03 ms off applying, for 1 to 2% more CPU. |
| Four threads in place of eight | 9% less CPU, and about 1 ms more for that voter's clients. |
| Endorsing results every 3 ms, and not after each block | 3 to 5% less CPU while cuts are 1 ms apart. It would add about 1.5 ms to each confirmed result. |
| Sealing and taking batches of up to 128 KB with no change of goroutine | Nothing. |
| Another goroutine for each 10 sockets of a sweep or 12 receipts, and not 32 | Nothing. |
| Hashing without AVX-512 | The same CPU at this rate. |
| TCP between the voters | About the same CPU, and a fifth fewer bytes. The lab's `--tcp-only` now allows that comparison on real networks. |

## What was explained, and left
- **A voter writes 108 MB/s for a log of 42.** In the kernel's trace of `BenchmarkVoter`, 343 MB of log came with 252 of [zeros](a-votes-way-to-the-disk.md#zeros-ahead-again) and 19 of the file system's records. The index and snapshots are the rest.
  The voter that wrote 173 MB/s on separate machines also read 63: it was backed up and restored in that run. The zeros save about 0.7 ms of each sync, so they stay.
- **Most packets are the clients'.** A hundred clients that each send 133 commands a second need a request and a reply for nearly each. Linux adds a bare acknowledgement when two requests come with no reply between them, and we know no option against that.
- **Parity on clean links stays.** A stalled flow gives no warning.
- **The collector** takes under 1%, but marks for 12 to 30 ms every 3 s, and stopped the world for up to 7 ms. Of 18 slow spells in one run, five met a collection and four a state hash. Collecting half as often would take 500 MB more, and was not tried.

## Wrong guesses
- That signatures were checked twice. Each certificate is checked once, and a backlog only at its end.
- That cuts twice as far apart would save a third. They saved 8%, since the syncs and endorsements run as often as they can.

## Next
Endorsements make 5,500 of a calm voter's 17,500 wake-ups a second, even when no client waits for a confirmed result. A voter could ask for them only while one does, and they could ride with the votes.
