# The cost of one entry

## Problem

One goroutine on each node verifies, applies and stores blocks. Its time for an entry limits a learner's catch-up and the
highest rate, and its time for a block is part of every receipt's latency. We expected SHA-256 to be most of it. Profiles of real
nodes (`tally-lab run --profiles`) showed cache misses and signatures. All figures are from a 32-core VM that was busy with other work.

| A voter's applying goroutine at 160,000 commands/s, µs for an entry | Before | After |
|---|---|---|
| the ledger, with decoding the entry | 1.75 | 0.58 |
| the store | 1.15 | 0.68 |
| the verifier: certificate and tree | 0.98 | 0.50 |
| all of `Accept` | 3.9 | 1.8 |

Each column is one 5 s profile, with a million accounts and the data in memory. Other changes to the voter landed between the two.

`BenchmarkAccept` at 824ca7d and after the changes, in µs for an entry, over three alternating runs:

| Entries in a block | Before | After |
|---|---|---|
| 40 | 7.5 to 7.7 | 4.1 to 4.4 |
| 200 | 4.0 to 4.5 | 2.9 |
| 1,000 | 3.1 to 3.4 | 1.7 to 1.9 |

The store's `BenchmarkAppend` fell from 820,000 entries/s, in an earlier run, to 620,000. It hands over runs without their nodes,
which the store then hashes on one goroutine and not four. In a node the verifier has always hashed them first.

## What was changed

| Cost | Change |
|---|---|
| Asking an entry's kind or id read its head, which lies a kilobyte from the last one | `verify.Run` keeps those fields beside the leaf hash, from when the bytes were parsed. |
| Each transfer waited for two accounts and two map entries in turn | `machine.Prefetcher` shows the ledger 64 commands, and it reads their accounts in short loops. A large state lies in huge pages, and accounts that were opened in bulk have a small index of their own. |
| The core, the verifier and the store each hashed the tree's inner nodes | `Run.At` hashes them once, and the run carries them. Only `verify` can fill them in, from the run's own leaves. |
| Two signatures a block, 130 µs together on a voter | A table of each key's multiples: 26 µs a signature against 63 in a benchmark that went with the tables, and about 70 µs a block on a voter, whose tables are mostly out of the cache. |
| The store waited for the machine | From 256 entries on, a block is copied, checksummed and indexed while the machine applies it. |

The tables need point arithmetic, which `filippo.io/edwards25519` gives; it is the code inside `crypto/ed25519`. The equation and the
encoding rules are the same, and the tests compare both on points of small order and on every flipped bit. A key gets its table only at its
eighth use, so `tally verify` and a walk through old memberships pay for none.

## Catching up

Each row is one wipe of a learner with 1.2 million entries to copy. The machine's load average was 10 to 100, so rows differ by chance too.

| Step | In `Accept`, µs for an entry |
|---|---|
| with the first, second and fourth changes above | 2.6 |
| nodes hashed once, and the store beside the machine | 1.9 |
| checkpoints passed over, and tiles encoded side by side | 1.6 to 1.85 |
| waiting blocks merged up to 3 MiB | 1.35 to 1.4 |

About a second was lost outside `Accept`, which only a log of each fetch's start and end showed:

- The learner changed its parent every second or two, and that ended the fetch. If fewer than 100,000 entries were left, they then
  came from the parent, and a voter paces its children at the log's own rate. A brisk fetch from learners now outlives the parent.
- A fetch ended at the size that its sources had offered. The 5,000 entries logged meanwhile took another 0.7 s, for the same reason. It now goes on in shrinking laps.

Letting a fetch from the voters outlive the parent too (in 6f1384b) kept one learner on the voters although its next parent had the entries. That was undone.
`catch-up.json` took 2.57 s before blocks were merged, and 2.69 s in that run. A learner whose first parent is a voter with no other child
still knows of no learner, and starts on the voters' budget.

## Not built

- **Several SHA-256 lanes at once.** The hash is about a quarter of a learner's CPU and a tenth of a voter's. We knew of no well-kept Go library
  that hashes many messages of any length in one call, and tried none. Assembly of our own does not belong in a verifier that is meant to be audited.
- **A voter that trusts its own signature.** It would save about 35 µs a block, or 2% of the voter's CPU. But a signature spoilt
  by bad memory would then be stored and sent to every learner, where now it stops that one voter.
- **Hashing results after the block is shown.** It is a quarter of what is left, but a tile's parent needs the root when the tile closes.
