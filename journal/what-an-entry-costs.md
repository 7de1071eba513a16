# What an entry costs every node, and where the peak now ends

## The problem

A learner took 0.95 core at 40,000 commands/s, against a target of 0.35. The applying goroutine was thought to limit the peak, and a proved read of one's own write had a p99 of 66 ms against 55.
[The last attempt](a-cheaper-learner.md) had gained little by small steps, so this one began with a whole profile, to find a part that was worth a new design. **It found none for the learner,** and the targets for CPU and the peak are still missed.

Unless stated, figures are indications from twelve cores of a busy 32-core VM (Ice Lake), with data in memory.

## The machine

| a test in C | |
|---|---|
| a load that misses the core's own cache, in huge pages; in small ones | 104 to 122 ns; 184 to 368 |
| such misses side by side | 13; 18 to 37 |
| a load after a store whose address is late, and never the same | 27 cycles a turn |

The last shows that loads wait for earlier stores' addresses, as they do where a host has disabled speculative store bypass. We estimate that ordinary Go runs here at about one instruction a cycle. So moving instructions about gained nothing below, and only removing work did.

## A learner's profile

`perf` with the kernel, at 2218b159, on one of two learners with ten million accounts and 100 reads a second. It took 0.99 core, so 1% is 250 ns an entry.

| % | work | within it |
|---|---|---|
| 17 | taking chunks in | TLS and sockets 6.8, the payload's memory 3.5, coding a late chunk again 3.2, checking relayed chunks 2.5, joining 0.8 |
| 6 | relaying | |
| 6 | hashing entries, and signatures | |
| 12 | the machine | the look-ahead 2.9, noting payments 3.4, the transfer 2.2 |
| 12 | the store | the page cache 4.5, two checksums 1.6, a copy 1.1, the index and results 4 |
| 12 | the state hash | rows' trees 6.6, pages 3.0, deltas 2.1 |
| 7 | written rows | |
| 8 | results, and owners' chains | |
| 7 | reads | |
| 9 | Go | the scheduler 4.1, the collector 2.0, the monitor thread 1.7, growing stacks 1.4 |
| 4 | the rest | |

By instruction, SHA-256 is 15%, the kernel 17%, copying 7%, prefetches 4% and clearing memory 3%. No entry is hashed twice but in a chunk that is relayed, and a learner has no window of ids.
At 17,000/s with 200 reads a second a learner took 0.55 core, so roughly a fifth of a core goes on blocks, wake-ups and reads at any busy rate.

## What was changed

No stored, hashed or signed byte changed.

| change | gain by itself |
|---|---|
| **Payments by hand are indexed in stretches** of 32,768 rows for each owner. A table is made in one go while it fits the cache, and dropped in one go. One index for all had cost two dependent misses to enter a row, and two to remove it. | Noting a payment fell from 3.3% of a busy voter to 1.1%, and applying by 15% in `BenchmarkFollow`. A line's comparison probes up to 32 tables at the default bound, which was not timed. |
| **A late chunk is made alone.** Its path is in those of the chunks that came, and the seal's root decides. | Up to 3% of a learner, by the profile. |
| Assembly adds a tree node's prefix and padding. | 60 ns a node against 77, and no message is built. An entry leads to about seven. |
| An entry's checksum is taken when it is hashed, and not by the store. | The store's goroutine beside the applying fell from 4.7% of a voter to 2.8%. Hashing pays part of that. |
| Entries' heads are asked for one at a time, and a delta's rows ahead. A transfer fills its accounts in place. | Not told from noise. |

Two learners ran side by side in one cluster, one with all five changes and one with them reverted: **0.96, 0.99 and 1.01 core against 1.08, 1.11 and 1.18.**
In a voter at about 100,000/s, accepting a block took 2.1 µs an entry, from 2.9.

## Reading one's own write

Voters signed their rows every 16 ms, and the sealer cut a block every 16 ms, each by its own clock. So an attestation named a size inside the next block, and a learner had to wait for that too.
Voters now sign at the size in the sealer's notice, while blocks come at that pace. The sealer then also hashes its rows once, and not again at its peer's size.

Three learners, 17,000/s, in turn, as p50 / p99 in ms. The new build also had other changes to the voters.

| | | | |
|---|---|---|---|
| before | 41 / 60 | 40 / 66 | 42 / 72 |
| after | 32 / 48 | 33 / 59 | **46 / 69** |

The last is unexplained. A far voter may have been the sealer, whose notice and the answer then take 22 ms. With eight learners on crowded cores the median fell from 73 and 74 to 45 and 48, and the p99 stayed at hundreds.

## The peak

These ran on a 32-core VM of their own, with no learners. With 350,000/s offered by 30 clients, three runs each:

| | before the new index | with it |
|---|---|---|
| thousands saved a second | 283 (8% withheld), 314, 305 | 341, 336, 327 |
| the stage "applying" at the leader, mean / p99 in ms | 7.8 / 28 | 6.6 / 21 |

What was refused waited for admission at one voter, mostly the leader, and at no other. Voters took 15 cores and the lab 10. At that cost 400,000/s would take 30 of the 32, so no p99 under 50 is in reach on this machine.
The applying goroutine is therefore not the first limit, and we built neither a further stage before it nor a division of the accounts.

**With the leader killed at 300,000/s, the voter did not catch up,** before these changes or after: 275,000 and 261,000 were saved a second, in one run each, the second with 6% withheld.
It fetched gaps of 1.6 million entries in 5.5 to 5.8 s, of which it waited 0.6 to 2.1 s for its sources. So accepting took 2.2 to 3.1 µs an entry, and that and the sources must both get quicker.

On twelve full cores at 60,000/s, a voter fetched 1.2 million entries in 7.2 s, and hardly waited. A low budget makes a range's blocks small, and only large ones had their tree and signatures done ahead.
That was 14% of the goroutine that accepts them. Every block of a range now has, which was not timed. Giving the core each block's ids takes another 12%.

## Tried, and not kept

| idea | result |
|---|---|
| [Queues of short messages](what-an-entry-costs.short-messages.patch), padded in place, with simpler assembly. Run `go generate` after the patch. | 50 ns for one block against 48, and 79 for two against 73. The cost is in any Go code for each message. |
| [Less bookkeeping in the sparse tree](what-an-entry-costs.sprigs.patch) | 1.26 and 1.31 times the entries' hashing, against 1.29 and 1.26. It waits for memory. |
| Huge pages for a learner's whole heap; for its code too | 0.97 and 0.96 core against 1.04, in one run. Two earlier trials showed -2% and 3%, and a VM stalls at each new huge page. |
| Eight threads for a learner, or four, in place of 32 | 1.08 and 1.04 core against 1.13, in one run. It would slow a large state's start, and do nothing on two cores. |
| Merging a range's blocks up to 4 MB | 7.2 s either way in that run, with 1.0 s of waiting for the sources against 0.1. |
| Hashing a learner's state at every second checkpoint | Not built. Under a skew of 1.1, two seconds write nearly twice the rows of one, so it would save about 4%. |

## What is left

| next | at most |
|---|---|
| Voters send the upper nodes of the written rows' trees, and a learner hashes only the subtree that a read needs | 7% of a learner that is seldom read |
| Saving cells for a snapshot, and not pages | 2% of a learner |
| A voter that catches up notes no rows, passes over checkpoints, and gives the core its ids beside the applying | a third of accepting, by the profile |
| More than one connection to each source. Linux's default send buffer of 4 MB allows about 150 MB/s over 28 ms. | reasoned, and not measured |

All that we can name leaves a learner above 0.7 core on this machine. 0.35 would need one that proves less.
