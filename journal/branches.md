# A branch follows one hash chain of its owner's lines

## The problem

A full learner needs 430 Mbit/s, and a thin one takes 0.8 core and holds every bank's balances. An office has 10 to 100 Mbit/s.
`tally follow` [polled](one-stream-of-movements.md) each account in turn: with 25,000 accounts its median line came 55 s late, and it cost the learner 0.4 core.
Tally could prove any one account, but not cheaply that all the others had not moved.

All figures here are from a shared 32-core VM whose load was between 80 and 330. Code ran two to three times slower there than on a quiet one. **Counted** marks what was not built.

## Proving that nothing is missing

| option | cost at 40,000 commands/s and 1,000 owners | |
|---|---|---|
| Track the neighbouring hashes of the owner's rows | 10.6 Mbit/s in an earlier simulation | no new format, but too wide |
| A count of lines for each owner, and each line's usual proofs | one addition in the ledger; about 800 bytes a line, or 0.5 Mbit/s (counted) | too wide, and two Merkle paths a line for the learner |
| A tree of each owner's accounts | about 15 hashes a line on every node (counted) | The only one that would let a branch prove its answers. Too dear. |
| **A hash chain of each owner's lines** | five blocks of SHA-256 a transfer; 0.15 Mbit/s, measured | chosen |

A link covers the entry's leaf and result through one hash, so the owner learns nothing of another's legs. It also says whether the entry is withheld,
so the stream needs no voter for that, as a history still does.

## Keeping it off the goroutine that applies

The chain must be right only at a state hash. So that goroutine copies the lines, and others hash them, 1,024 at a time. The rows catch up in `Snapshot`.
Nodes take snapshots at different moments, so those rows cannot be in an attestation's spans: hence the deferred table.

`BenchmarkChains`, CPU time a transfer, from one profile each:

| | on the applying goroutine | of all of `Execute` | on others |
|---|---|---|---|
| each line copied with its owner, in a ring of 32 buffers | 157 ns | 10% | 950 ns |
| lines copied in bulk, and buffers used again at once (kept) | 146 ns | 10% | 1,000 ns |

About 60 ns of that is starting the goroutines. In turn, three times, the wall time was 1,370, 1,500 and 1,712 ns without chains, and 2,373, 3,332 and 2,855 with them.
So on that host, which had no idle core, **the hashing did not overlap at all.** Whether it does on a quiet one has not been measured. Hashing 16 owners' links at once is the next step, and changes no format.

## Catching up

A chain is checked only at its end, and no node keeps its earlier values. A saved cursor has none, and an owner from before version 4 has lines in no chain.

| option | why not |
|---|---|
| Restart the chains at each checkpoint, and commit to them in its outcome | Any stretch could be checked, but a learner would rescan and rehash the whole log for each follower, and checkpoints' results are empty by the format. |
| A sum of hashes, which can be undone | A liar who supplies the starting value can then fit anything. |
| An index by owner on each node's disk | It must be pruned, archived and rebuilt, on nodes that nobody follows. |

So there are two ways, and the node picks. Within the newest 4 million entries it sends links. Otherwise it sends the accounts' rows, and the follower reads
the history of each account that has moved, with the proofs that histories always had. That one fallback covers a new branch, a long outage, pruning, a successor, a cursor, an earlier version,
and a follower of one quiet account of a huge owner. Rows come 1,024 at a time, each lot under the then newest state, since holding a state for a slow line would cost the node 40 MB a second.

Links come before their entries, so a follower holds only small things that it cannot yet believe.

## What a reader believes

A branch cannot prove a balance at its newest index. It could pass every read on to a learner, but then it is useless when cut off.
So a reader takes its word. Whatever must keep a proof goes to a node.

At first any server with a key of the reader's own owner was taken for a branch, since "that holder could spend the money anyway". That was a wrong guess twice over:
a viewer cannot spend, and nor can a key that a renewal has replaced. [Either could invent a balance](bugs/branches-word-1.md) at any address in `Config.Nodes`.

| option | |
|---|---|
| Refuse viewers | A branch's host would need a key that can pay, and a replaced key would still be believed. |
| Mark every replaced key among the revocations, as for nodes | Any client could fill the facts by renewing. |
| Take a key that no row is known to end | A new process knows no row, so every command of the CLI would believe a replaced key. |
| **The user names the address, and a node proves the key's row** | Chosen. An address has one kind for good, which also removed the state that told a branch from a node. |

All nodes are asked for the row, since a proof does not show that it is the newest, and the branch's own address never is. The reader's own key needs no proof, so tellers
that share the branch's credential can start while the office is cut off. Both sides ask again every 30 s. A notary's 5 s would cost the voters 400 handshakes a second for 1,000 branches (counted).

## The store

Movements are keyed by index, so they are only appended, and a history follows their links. The first store was bbolt with a checksum in each value, and the figures below are of that one.
It gave wrong answers on a bad disk, and [was replaced](a-branch-and-its-disk.md).

## Numbers

The lab, with 250 branches without memos on one learner at 10,000 commands/s of 1 KB. Each branch then has the 80 lines a second that it would have among 1,000 at 40,000.

| run | a branch: core, Mbit/s, MB at the median | stale at p99 | the learner's cores for them, by profile |
|---|---|---|---|
| each follower reads its own entries | 1.4%, 0.150, 40 | 2.38 s | 0.31, for about half of them |
| entries read once for all, links packed | 1.1%, 0.146, 40 | 1.54 s | 0.10, for about half of them |
| the same | 1.5%, 0.132, 42 | 1.82 s | not profiled |
| the same | 1.5%, 0.152, 40 | 2.05 s | 0.18, for all |

Four times the last is 0.73 core, against a target of 0.5. The collector is not counted. A third of it is reading each entry and hashing its memo twice, which the store could save by keeping the memo's hash.
1,000 branch processes copied 1,000 accounts each from one learner in 16 s. `scenarios/branches.json` has not been run to its end.

A follower of 25,000 accounts from index 0, on three cores shared with its cluster, took 32 s to its first line and 331 MB. It then gave a burst of 40,000 lines 4 s late at the median.
A branch of the same accounts had their balances in 3 s, and their 105,000 movements in under 20 s.

## What went wrong

- **The first two profiles flattered the learner.** It had sent half of what the branches received. They had started before any state hash had their accounts, gone round the nodes, and settled on voters for minutes.
  A branch now leaves a voter after 2 s, and ever more slowly while no learner will do.
- Histories filled at 170 accounts a second, with a sync for every few pages, and a teller's read failed meanwhile. One sync for many pages and longer first pages gave about 1,400. A read now fetches its own gap.
- A statement as JSON from a branch alone retried until its timeout, and then did not say why.
