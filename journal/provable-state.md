# Proving one row, one line and one time

## Problem

A lying learner showed 9,000,000 for a balance of 100, and every tool accepted it. The state hash covered pages, so a proof would have shown
15 neighbours and never an absence. Results held no balance and no time, and the first hash of one result's proof gave away the next.

## Rows

A model with ten million accounts and 40,000 transfers a second compared three structures. Pairs are uniform and Zipf 1.1.

| Structure | Bytes an account | Cores |
|---|---|---|
| The pages of the state hash, each second; proves nothing | 34 | 0.11 / 0.05 |
| A trie by hashed key | 108 | 0.76 / 0.26 |
| **A tree over slots, keeping no node below four rows** | 48 | 0.29 / 0.11 |

The plan was for a snapshot's parts to be subtrees of that tree, and so drop the pages. But every part is checked whenever it is written, sent
or loaded, and hashing all rows takes 3.4 s: one snapshot every 24 s would cost more than the pages do. So the state hash covers both.
Snapshots stay as they were, and tables that nobody proves, such as the references, need no tree at all. The pages cost a measured 0.08 core.

Proofs must go on at the agreed checkpoint while the next is hashed. Copying the tree in chunks would copy nearly all 160 MB each second,
since uniform writes touch almost every chunk. The tree is changed in place, and each level's patch is swapped with the nodes that it replaces,
so the patch becomes the way back. Rows come from the held snapshot.

Holding a snapshot all the time means saving 40 MB of pages a second. Leaving those to the collector took a voter from 1.5 to 2.0 cores, and
p99 from 15, 15 and 18 ms to 18, 22 and 133 ms, in three alternate runs. They now live in slabs that are used again.

## Lines and times

The plan was a third tree beside the entries and the results. It would have changed the store's tiles, the archive's packs and the anchors of
snapshots, each with a migration. Instead a result's own leaf commits to the time and to a small tree of the entry's lines. The store still keeps
one byte string for each entry, and only the function from those bytes to a leaf changed. One path now proves a result, a time or a line.

- The leaf starts with the byte 2. With RFC 6962's 0, a verifier could be shown the whole stamped leaf as if it were an old result.
- The store does not know where the switch is, so a stored outcome starts with five marking bytes. An old result that starts with them is escaped.
  That was not enough on disk: the last release had stored such results bare, so they read wrongly, and an escaped one would have read wrongly after
  going back. Now the top bit of the stored length says which it is, and earlier results are always stored bare. Passing the switch's index down
  instead would have reached the store, the archive and every tool that opens a pack alone.
- Opening 100,000 accounts would be 100,000 lines, and a tile of such entries over 100 MB. A line can stand for a run of accounts.

## Cost

`BenchmarkLargeState` in `client`, on a quiet 32-core VM with no added delay: ten million accounts and 40,000 commands a second, three runs each.

| | Uniform | Zipf 1.1 |
|---|---|---|
| Submit p99, commands that are only logged | 8.1, 7.3, 7.8 ms | 10.6, 8.1, 6.9 ms |
| Submit p99, transfers with references | 15.1, 12.0, 12.1 ms | 17.1, 11.6, 10.6 ms |
| The same, beside the reads | 16.9, 27.2, 27.0 ms | 76.7, 20.3, 15.5 ms |
| Proved balances a second from one learner, all checked | 20,000 | 20,000 |
| Their p99 | 33, 22, 62 ms | 71, 25, 22 ms |
| The oldest proof of any read | 1.43 s | 1.31 s |
| A learner's cores: logged only; transfers; with reads | 0.6; 1.25; 2.85 | 0.6; 1.1; 2.7 |
| A learner's memory, and a voter's | 1.1 and 1.4 GB | 1.0 and 1.3 GB |

The target was a rise of 1 ms in p99, and it is missed: the rise is 3.5 to 7 ms. A profile puts a referenced transfer at 7 µs on the goroutine that
applies, mostly in misses of the cache, so that goroutine is busy nearly half of the time. Reusing saved pages took the worst runs away. Prefetching
through references, together with a load generator that collects less, moved the median from 15 to 12 ms. Nothing prefetches the index of references yet,
and nobody has traced the slowest receipts.

A first run read over one connection and fell two seconds behind, since a node answers each connection's plain reads in turn.

[two-hashes-at-a-time.md](two-hashes-at-a-time.md) has a later profile, and what came of it.

## Staleness after a leap

Doubting only a log time that the node had seen in the future was not enough. A node that is eight hours behind voters whose clocks were eight hours
ahead meets that time as it comes true, and nothing in the block tells it from a new one. But it must first meet the leap, or start. So either makes it
doubt log time until a barrier has passed, which it asks for at once. The price: a node that restarts while no two voters are up refuses reads with a staleness limit.

## The rise in p99, measured again
After [results were hashed later](what-a-learner-costs.md) and saved pages were prefetched: three runs on a 32-core VM of their own, with Zipf 1.1, phases of 6 s and the data in memory.

| p99, ms | | | |
|---|---|---|---|
| `BenchmarkLargeState`: commands that are only logged | 7.5 | 6.7 | 5.8 |
| transfers with references | 8.7 | 9.3 | 7.6 |
| `BenchmarkBothRules`: plain transfers under rules 1 | 6.5 | 7.4 | 6.8 |
| under rules 2 | 18.9 | 9.6 | 8.5 |

The first rise is now 1.2 to 2.6 ms, and the second 1.7 to 2.2 but for one run of 12. **Both miss the target of 1 ms.** On a busy VM, single runs gave 0.5 for the first, and 0.5 and 1.8 for the second.
The median rises by 0.1 to 0.7 ms, about what applying a block takes. Under rules 2 a voter hashes its state every second, for 115 ms, where rules 1 took 70 ms every fourth second.
On the busy VM, p99 was 12.8 and 9.9 during those 115 ms, and 8.9 and 9.2 outside them. Prefetching the index of references, by guessing that the last submitter
sends the next commands too, took a referenced transfer from 2.06 to 1.86 µs. That is 0.02 ms for a block, so it was not kept. The cause of the 18.9 was not found. Each phase follows the last in one cluster, so the later ones also have the larger heap and log.
