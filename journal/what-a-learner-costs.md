# What a learner costs, and the goroutine that applies

## Problem
At 40,000 commands/s of 1 KB a learner took 0.82 core and 0.95 GB on separate VMs, where 536a348 took 0.37 and 0.7. The goroutine that applies
the log took 2.7 µs an entry, which capped a voter near 270,000/s. We expected copies and the collector to be much of both. They are not.

`perf`, with the kernel's time, on one of ten learners with ten million accounts, after the changes below and on a busy 32-core VM:

| share | work |
|---|---|
| 22% | reading and writing the stripes: TLS, system calls and three copies |
| 16% | the state hash: rows, their tree and pages |
| 9% | the results' hashes, nine for a transfer |
| 9% | Go's scheduler and its monitor thread |
| 8% | the ledger, with the pages that it saves for a snapshot |
| 7% | the store: checksums, a copy and the page cache |
| 7% and 4% | hashing the entries, and the chunks that they came in |
| 5% | three signatures a block |

The collector is under 2%. Most of what 536a348 did not pay is the price of proofs, and of checking a chunk before it is passed on. No item is large.

## What was changed

| cost | change |
|---|---|
| Two goroutines were woken for each block to hash its results, and every receipt waited for them | A tile hashes its results when it is full, on a goroutine of its own, or when a proof or a state hash asks. The hashers and their chunks are gone. |
| The first write to a page after a checkpoint missed the cache on the page and on three bitmaps, in turn | `Table.Prefetch` reads them all in short loops. A page that is already written skips the snapshots. |
| Go checks a pointer to an array for nil by reading its first byte, and the first bytes of 320 aligned parts share one set of the cache | A part's bytes are a slice. |
| Four look-ups in a map for each transfer | Bulk accounts are found in an array. |
| The first transfers after a checkpoint made 5 MB of pointers | Two bytes a page. The first 400 transfers take 0.4 ms, not 0.6 to 1.6. |
| Opening ten million accounts built a patch and an undo as large as their tree | New nodes are hashed in place, and a new tree is the same case. |
| A relay of whole blocks coded and hashed seven copies of each | They share one payload and one leaf. |

We had ruled the first out [once](cost-of-an-entry.md#not-built), since a tile's parent needs the root. It needs it only when it is stored itself, once in 65,536 entries.

## Results
Three alternating runs on a 32-core VM of their own, whose host was busy: it kept the VM waiting for 9 to 91 CPU seconds a run. Twenty learners, ten million accounts and
100 reads a second for each. Cores are the median learner's, over five seconds after the first state hash. Every check held.

| | 536a348 | 60a45ae | now |
|---|---|---|---|
| cores | 0.80, 0.48, 0.48 | 0.78, 0.85, 0.90 | 0.79, 0.78, 0.81 |
| peak memory, GB | 0.66, 0.64, 0.65 | 1.0, 1.1, 1.1 | 0.96, 0.95, 0.94 |
| staleness, p50 in ms | 1,310, 18, 17 | 2,150, 132, 138 | 160, 60, 74 |
| `BenchmarkAccept`, blocks of 1,000, µs an entry | | 4.9, 3.8, 3.8 | 2.8, 2.7, 2.6 |

In the first run of each the VM was short of processors, and the two older builds fell seconds behind, so their cores count less work. In the tree of 536a348 half of the learners
relay nothing, and the others took 0.57 to 0.67. So a learner costs a tenth less than before, and still half as much again as in the last release.
The staleness is the machine's: 23 nodes take their state hashes at the same instant. One learner alone on two cores had a p99 of 42 to 46 ms in each second, and made up 50,000 entries in 0.8 s.

In a real voter at 220,000 commands/s with a million accounts, on the busy VM, the applying goroutine took 1.6 µs an entry, of which 0.4 were signatures that a backlog shares among more entries.
That is one profile. It puts the cap at 600,000 to 800,000/s, which no run has reached. The benchmark is slower since it takes a checkpoint every 100,000 entries, and holds up to four.

## Tried, and not kept

| idea | result |
|---|---|
| A build guided by profiles | Worse: 2.2 and 2.4 µs against 1.8 and 1.6, with 30 more allocations for each entry. |
| Padding short messages by hand, and reading the sum from the hash's marshalled state | 102 ns for a node against 158, so about 6% of a node. It would rest every proof on a layout that Go does not document. |
| `minio/sha256-simd` for short messages | 125 ns, so about 4%, for a second SHA-256 under the verifier. |
| BLAKE3 for chunks | 3.2 GB/s against 1.6, so 2%, for a new dependency. |
| A timer slack of 0.5 or 2 ms, to quieten the monitor thread | 0.72 to 0.74 core against 0.70 and 0.77, side by side in one cluster. It halves the context switches. |
| Huge pages for a learner's whole heap | 0.585 core against 0.602, side by side. Voters had just given them up, since a VM stalls at each new one. |
| Using the chunks' buffers again | 0.567 core against 0.572, side by side. |
| Resting between pieces of the state hash, to flatten each second's burst | Staleness p99 141 ms against 151 on a crowded machine, one run each, for older proofs. |
| Reading a level's children before hashing their parents | 160 ms a state hash against 169, which is under 1% of a learner. |

Not built: checking only the chunk that a learner relays, and leaving the rest to the certificate. It saves 4%, but a false chunk would then spoil its block, and the policy would have to take a whole block back.
Shorter leaves and salts for results would save 2%, which does not pay for changing a hashed format.

What is left to gain is in the number of blocks. With two learners there are 350 a second, and messages, wake-ups and signatures are nearly half of a learner's cost. From forty learners on there are 62.

An idle learner at the head of its stripes takes 1.2% of a core, nearly all in waking threads. Putting its periodic checks on common instants saved a sixth of its context switches, and no time that we could measure.

## With confirmed results

The target is 0.5 core. **It is missed, and nothing that was tried here moved it.**

Four learners followed 40,000 commands/s on ten million accounts, with 100 reads a second each and files in memory. The voters gathered blocks for 16 ms, as they do for 400 learners.
This is `perf` on one that had two processors, at ce99b1b9 on a busy host, in thousandths of a core. The learners took 0.64 to 0.73 in that run, and up to 0.99 in others.

| work | |
|---|---|
| reading the stripes, and writing one | 48 and 44 |
| hashing the entries | 38 |
| writing the log | 35 |
| **so a copy of the log needs** | **165** |
| applying | 82 |
| the state hash, and saving it | 80 and 12 |
| reads | 41 |
| hashing results, changed rows and owners' chains | 39, 34 and 17 |
| the index and checksums | 34 |
| hashing the chunks, and joining them | 32 and 11 |
| signatures | 30 |
| Go's monitor thread, scheduler and collector | 47 |
| the rest | 3 |
| **all** | **627** |

A quarter is the roofline, and another quarter is proofs of the state. Without AVX-512 a learner took 1.01 core, beside one with it that took 0.84.
On two processors that the host also gave to others, learners fell up to 4.7 s behind in two runs of four, so keeping up on two is not shown.

| tried, and not kept | result |
|---|---|
| A timer slack of 0.4 ms, again. With 32 processors in view the monitor thread took 0.06 core, which looked like an easy gain. | On two it takes 0.02. Side by side: 0.97 and 0.93 core with it, against 0.99 and 0.92. |
| A pool of the chunks' frames, again | Reading took 0.048 core with it and without. |
| Direct writes | `dd` of 500 MiB took 0.17 and 0.21 s of CPU, against 0.14 and 0.15 through the page cache. |

| not built | at most |
|---|---|
| Hashing a block's sixteen chunks at once, which means taking back a false one that was counted | 0.015 core, and only with AVX-512 |
| Hashing the state at every second checkpoint | 0.025, for older and longer proofs |
| Salts of results by AES, under rules 4 | 0.01 |

All three together leave over 0.55. Reaching 0.5 probably means that a learner proves less, such as one that hashes its tables only while it is read from.
