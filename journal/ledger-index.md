# Finding an account

## Problem

Account numbers are any 64-bit values, and a learner with ten million accounts must stay under 1 GB and restart within 5 s.
Records lie in the order of opening, so something must map a number to its record, and be rebuilt at each start.

## Options

Ten million accounts opened in bulk, with `go test ./ledger -bench 'Open|Restore|Transfer'` on a busy 32-core VM. The map was a
six-line stand-in for `ledger/index.go`, run once.

| Index | Bytes an account, with its record | Open all | Restore | A transfer |
|---|---|---|---|---|
| One Go map from number to record | 62 | 7.1 s | 3.8 s | 1.3 µs |
| **A run of records for each 256 numbers, and a map for the rest** | 32 | 0.28 s | 0.17 s | 0.57 µs |

The map alone would have used most of the restart's budget. Runs won because banks number accounts in order. Numbers that are
scattered at random fall back to a map entry each, so they cost about what the first row does.

With ten million accounts the runs' map still outgrew the cache, so whole stretches of 4,096 accounts have a second, small map
in front of it. See [cost-of-an-entry.md](cost-of-an-entry.md).

## The collector

The first whole run peaked at 1.2 GB on a learner, although the ledger is 340 MB with its hashes. Go lets the heap double between
collections, even when nearly all of it has no pointers and costs nothing to mark. Mapping the pages outside the heap would have
fixed that, but would have made `machine.Memory` unsafe to misuse, and done nothing for the voters' id window; it was not built.
A node now caps the headroom (`internal/node/heap.go`), and a learner in a like run peaked at 844 MB.

## Bulk opening is the issuer's alone

One command opens 100,000 accounts, which is 3.2 MB on every node for ever. Open to every client, a few thousand small commands
would exhaust the memory of all nodes at once, and again at every replay.
