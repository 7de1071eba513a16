# Hashing and freezing a large state

## Problem

Every node, a thousand learners included, hashes the whole state at each checkpoint, and must freeze it without holding up
commands or reads. Ten million accounts are 320 MB. The budget is 5 ms on the p99 and, on a learner, a small part of half a core.

## Options

Measured with `go test ./ledger -bench .` on a busy 32-core VM, so a figure varies by up to half. The state has ten million
accounts, and each hash follows 40,000 transfers drawn by Zipf's law (1.1), with the popular accounts scattered.

| Option | Commands wait | CPU for a hash | Extra memory |
|---|---|---|---|
| Copy the state, then hash it (`BenchmarkCopyAndHash`) | for the copy | 635 ms | 320 MB |
| Pages of 4,096 bytes, saved on first write | 0.03 ms | 80 ms | 2.5 MB of hashes |
| **Pages of 512 bytes** | 0.13 ms | 41 ms | 20 MB of hashes |
| Pages of 128 bytes | 0.36 ms | 79 ms | 80 MB of hashes |

The page sizes are the same code with another `machine.PageSize`. Large pages hash accounts that did not change. Small ones lose to
the second level, since nearly every 1 MiB part has some change and its page hashes are hashed again.

Two more were only reasoned about. A homomorphic hash needs no freezing, but puts its cost on every transfer, and cannot check
one part of a snapshot by itself. A Merkle trie by account number does both, at the price of pointers for the collector and
several hashes' worth of memory for each account.

## Decision

512-byte pages under 1 MiB parts. The page layer is generic (`machine.Memory`), and the ledger's array of records is its own
snapshot, so restoring ten million accounts is a copy and an index rebuild: 0.17 s.

## What went wrong

- A hash every second looked cheap at 41 ms, but a profile on a one-learner VM showed it as 7% of a learner that was just over its
  half core. The interval now grows with the state.
- A busy node passes over checkpoints. That seemed free, as later hashes cover earlier results. It was not for the last checkpoint of
  an idle log, which a restarted node could miss for good. A node now freezes it late if no command has followed.
