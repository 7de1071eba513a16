# A cheaper learner, and the applying goroutine again

## The problem

At 40,000 commands/s a learner took 0.9 to 1.1 cores, and the target is 0.35. The goroutine that applies entries took 2.5 to 3.6 µs for each, which limits the peak rate.
**Both aims are missed.** This entry covers the way from a certified block to served state, and not the feed.

All figures are indications, from a shared 32-core VM (Ice Lake, 2.8 GHz, SHA-NI and AVX-512) whose speed moved by a third from one minute to the next.
So learners of two builds ran side by side in one cluster, and benchmarks are compared by their ratio to work that did not change.

## The roofline

Sixteen lanes hash a block of SHA-256 in 23 ns at best, and took 39 in a busy learner. SHA-NI takes 60. The formats fix these counts, for a transfer of 1 KB among ten million accounts with a skew of 1.1:

| blocks of SHA-256 for | |
|---|---|
| the entry and its tree | 20 |
| its result, lines, salts and their tree | 14 |
| the owners' chains | 6 |
| the state hash: rows' trees, pages and parts | 28 |
| the written rows, while anybody reads | 8 to 10 |
| **all** | **77: 1.8 µs at best, and 3.0 as measured** |

Decrypting and relaying take about 0.7 µs, the page cache 1.0, checksums and copies 0.6, and some twenty misses in the cache 0.5 if all overlap.
That is 4.6 µs, or 0.18 core, with no ledger, read, signature or wake-up. On this host under load each part took about 1.6 times its best, which makes 0.3.
So 0.35 would leave nothing for the rest, unless a learner proves less.

## Where the time went

`perf` on one of two learners, with ten million accounts and 100 reads a second. It took 1.27 cores.

| share | work |
|---|---|
| 31% | the feed, with hashing the entries (5) |
| 18% | applying, of which the index of payments by hand 3.7 |
| 12% | the state hash, with saving it (3.5) |
| 11% | the scheduler, its monitor thread and the collector |
| 9% | the store and the page cache |
| 7% | hashing written rows |
| 7% | hashing results and owners' chains |
| 6% | reads, with the lab's 30 probes a second |

We had guessed at signatures, syncs and small blocks. Signatures were 3%, and a learner already merged the blocks that it had at hand. At 1,000 commands/s it still took 0.17 core, for blocks, reads and wake-ups.

## What was changed

| change | gain, in ns an entry of `BenchmarkFollow` unless stated |
|---|---|
| Memory is asked for with prefetch instructions. Plain reads had filled the processor's window. The ledger's key index lies in huge pages, and `hugepage.Make` drops the small pages of heap that was used before. | The index: 1,010 to 390. |
| Owners' chains are hashed in lanes: all sources, and then one link of each owner at a time. | 720 to 590 |
| The state hash asks for nodes ahead, and scans its masks by words. | None that could be told from noise. |
| Those three together | Applying: 3,580 to 2,890. A learner: 1.00 to 0.82 core, side by side. |
| One deferred call for a block, not one for each entry; a payment's key is made before its row is written | Applying: 7% |
| The applying goroutine claims the room that it will write, which other processors have read last. | Applying: 3%, which is near the noise |
| A new row's nodes in the sparse tree skip the general graft. Nodes are asked for sixteen ahead. | Rows: 20% |
| A learner that is current stores a block on the applying goroutine. Results are hashed in the background only once eight tiles wait. The matcher sleeps while no offer is ahead. | A learner: 1.26 to 1.18 cores, side by side, one run |
| A learner that is over 10 s behind hashes its state at intervals of a quarter of its lag, and no rows that cannot reach that hash. | About 7% while it lasts, reasoned from a profile |

## Reading one's own write

The read waited for two clocks. A voter signed its rows every 32 ms, and the sealer passed an attestation on at most every 24 ms, so one that just missed its turn waited for nearly two.
Rows are now signed every 16 ms, or up to 32 if hashing them takes over a quarter of the time. The p99 fell from 72 to 47 ms, with two learners, 20,000 commands/s and one run of each. At 40,000/s on twelve crowded cores it was 76, from 132, with other changes to the voters between.

That alone cost a learner 0.06 core: 0.012 in signatures, 0.009 in rows, and most of the rest in the lab's probe, which reads after each attestation.
The signatures now use the tables. A busy node rests for 24 ms after hashing rows, unless a read waits for newer ones.
The rest was first a multiple of the time that hashing took. That made an idle node answer from the attestation before its newest, and a test failed two times in five.

## Tried, and not kept

| idea | result |
|---|---|
| Huge pages for a learner's whole heap | 12% in the benchmark, before the key index had them. Afterwards 0.835 core against 0.815, side by side. |
| Two threads for a learner on a large machine | 1.02 cores against 1.16, but its staleness reached 243 ms against 142. It saves wake-ups by making work queue. |
| Telling the watch of each block, and not of each entry | 4% of applying, but the alarm would name the wrong entry. |
| Asking for a sparse node's children as soon as they are known | Rows took 12% longer. Probably a level is too large to stay in the cache. |
| No join with the store at each block's end | Not built. With blocks of 2,000, `Accept` took 2,920 ns an entry by the wall's clock and 2,892 of its own processor time, so it hardly waits. |
| Entering payments by hand in their index only at the first comparison | Not built. A file's first line would hold up the log for about 100 ms. |
| Hashing the state at every second checkpoint | Not built. It would save about 3%, and attestations would barely reach back to it. |

## What is left

Applying takes about 2.4 µs on this host when it is busy, and 1.6 when it is calm. Its profile is flat: no function but the prefetches has over 5%, and even a call that only tests one word showed 80 ns, at its first instruction.
We infer that fetching instructions is a limit, on a core that the host shares. Noting payments is 30% of it, the look-ahead 16%, and the transfer itself 16%.

| next | at most |
|---|---|
| Save written cells for a snapshot, and not their whole pages | a tenth of applying |
| Keep the index of payments by hand on another goroutine | a sixth of applying, and no CPU |
| Keep each old tile's sixteen subtree roots, so that a proof of an old result hashes 16 results and not 256 | 3% of a learner with 500 reads a second |
| Voters send the upper nodes of the rows' trees, and a learner hashes only the subtree that a read needs | a fifth of a learner, which would then no longer check its whole state |
