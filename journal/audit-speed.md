# The audit's speed

The aim is 1 GB/s, which leaves a microsecond for each entry. Hashing attachments spreads over any number of
cores. The ledger's replay cannot, so the work was to take everything else off its core. All figures are from a
32-core VM that was busy with other work.

| Step | 100,000 accounts, folder |
|---|---|
| One goroutine applies commands and grows both trees (7668d2d) | 0.69 GB/s |
| The trees grow on a second goroutine, and readers copy commands next to each other (ff4a72b) | 0.92 GB/s |
| State hashes run beside the replay, and integers are read without a copy (3667ebf) | 0.98 GB/s |

With a million accounts it stays at about 0.62 GB/s. A profile put two fifths of the replay's time in state
hashes, and yet moving them off changed nothing measurable: 1.85 s before and 1.82 to 1.87 s after, for 1.2 GB.
Timing each stage then gave 0.35 s to open the folder, and side by side 1.5 s in the replay, 1.1 s reading, 0.7 s
in the set of ids and 0.5 s checking certificates. A larger `GOGC` did not help. The likely cause is the ledger's
cache misses, which the state machine's interface gives no way to overlap.

## A million accounts

That guess was only part of it. Prefetching the accounts ([cost-of-an-entry.md](cost-of-an-entry.md)) moved a learner's folder of
1.2 GB, with 18 checkpoints, from 1.47 s to 1.40 s: the replay was then waiting for the one goroutine that read the spans. Each
further step uncovered the next serial stage. One run or the mean of three for each row, on a busy VM:

| Step | Time |
|---|---|
| Spans are located in order, and read side by side | 1.25 s |
| The set of ids is in four shards, and a state hash takes an eighth of the processors | 1.09 s |
| Each tree grows on its own goroutine | 1.00 s |

`GOGC=400` still changed nothing (1.08 s against 1.09).

A folder from `steady.json` itself has 32 checkpoints, and took 1.14 to 1.24 s. A profile of waits showed the ledger queueing for the
snapshot's one lock, behind the hash's readers. With a lock for each part it took 0.89 to 0.95 s, against 1.46 to 1.59 s at 824ca7d in the same alternating runs.
