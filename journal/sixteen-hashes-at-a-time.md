# Sixteen hashes at a time

## Problem

SHA-256 was 29% of a learner's profile at 40,000 commands/s. A transfer takes about 25 hashes: two for its leaf, nine for its result, two tree nodes, and the rest for its rows.
All but one are a few blocks long, so the standard library's set-up costs as much as the hash, and the SHA unit waits for its own last round.

## Options

| option | why it lost |
|---|---|
| `minio/sha256-simd` | Its sixteen lanes take each message through a channel, which costs more than a short hash. Not measured again. |
| `hashtree` | Only messages of 64 bytes. A node of RFC 6962 has 65. |
| [Two at a time](two-hashes-at-a-time.md), by hand | It lay under every proof. |
| Fewer hashes, under new rules | It would change results' and rows' proofs, for the part that lanes make cheapest. Not built. |
| A switch that a node sets for the whole process | No call would change, but a client or an audit in that process would rest on the assembly too. |
| Sorting messages by length, and hashing sixteen alike | Lanes idle when sizes are mixed. Not built. |
| **Sixteen lanes of AVX-512, each refilled when its message ends** | |

`internal/base/manysha/generate.go` writes the assembly with avo, and works out the constants from the primes. A fuzz target compares it with the standard library, and a test hashes against unreadable pages.
`verify` keeps each format once, as a function that appends the bytes, and takes a `Hasher` as an interface. It imports no assembly.
A wrong sum on one node fails that node's next certificate or state hash. One on all voters fails the client's check of its receipt.

## Numbers

The VM was shared, and its host withheld 10 to 30% of the time. Old and new ran side by side, three times.

| ns of CPU for an entry, `BenchmarkFollow` with blocks of 320 | before | after |
|---|---|---|
| leaves and nodes, from cold memory | 1,530, 1,616, 1,482 | 1,361, 1,351, 1,346 |
| the results that a statement waits for | 1,299, 1,384, 1,068 | 815, 916, 745 |

| ns for a message among 256, `BenchmarkSums`, one run | standard library | lanes |
|---|---|---|
| 20 bytes | 179 | 69 |
| 65 bytes | 281 | 127 |
| 1,000 bytes | 1,248 | 568 |

We expected three times for entries, as a prototype had shown for the hash alone. On this host whole runs gain a third in the cache and a tenth to a fifth out of it.
The likely cause is that the lanes share their vector units with a busy sibling thread, while the SHA unit mostly waits anyway. That was not shown.
Prefetching each lane's next block gained nothing that twelve runs could tell from the noise, and was left out.
A flood on a quiet machine saved 285,000 to 295,000 commands/s both before and after, so hashing was not its limit.

**On that quiet machine, leaves and nodes got slower:** 1,250 to 1,370 ns against 1,120 to 1,290. Whether it had AVX-512 was not recorded.
The first version measured all of a run's entries before it hashed any, which misses the cache once for each, in turn. It now hashes each attachment as it comes to it. That has not been timed on a quiet machine.
On separate VMs with AVX-512, one profile of a learner has 630 ns for an entry's attachment and leaf, and 750 for the same bytes as chunks, which the standard library hashes.

## What is left

- A learner hashes each chunk alone, as it arrives, since it must know the sender of a false one. That is 3% of its time.
- ARM, and x86 without AVX-512, gain nothing.
