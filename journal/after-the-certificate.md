# What a node does after the certificate

## Problem

With [confirmed results](confirmed-results.md) and notaries, `steady` had a p99 that was 4 to 5 ms higher, a read's p99 went from 5.6 to 11 ms, and a voter took a fifth more CPU.
For 600,000 commands/s and more, each stage that runs on one goroutine should take under 600 ns a command.

## What stands between a certificate and its receipts

We suspected locks that the attestations share with the applying. **That was wrong.** In an execution trace of seven seconds on a starved host, the applying goroutine
ran for 1,802 ms, waited for a processor for 319, and waited for all locks together for 30. None was the attestations'.
On a quiet machine the whole stage took 0.5 ms, and 1.4 at p99, once rows were hashed as below. So attestations cost a receipt only through the processors and the garbage that they take.

A read did wait for them. The first after each attestation hashed 32 ms of rows, every other read queued behind it, and all of them needed a lock under which results were hashed.

## What was changed

Times are ns of CPU for an entry in `BenchmarkFollow`, with ten million accounts and blocks of 320. Old and new ran side by side on a shared VM.

| change | before | after |
|---|---|---|
| The written rows' trees lie in an arena without pointers. A node holds its children's hashes, so a change reads no sibling. A radix sort orders the rows, and each level is hashed [sixteen at a time](sixteen-hashes-at-a-time.md). | 2,874, 3,104, 2,852 | 1,466, 1,484, 1,848 |
| A block's signatures are checked beside the applying of the one before. The applying goroutine meanwhile gained the owners' chains. | 4,900, 4,894, 5,025 | 4,115, 4,103, 5,358, and 750 beside it |
| While anybody reads, rows are hashed as soon as they are attested. A read that finds that under way takes the attestation before, if it is fresh enough. Results are matched outside the readers' lock. | | not measured alone |
| The sealer codes a block's entries where they lie, which saves each voter a copy and 1 KB of garbage a command. | | not measured alone |
| A voter doubles its threads when over half are busy, and halves them after 30 s under a fifth, down to eight. The store keeps 256 new tiles, not 64, and indexes a block beside its applying from 192 entries on, not 512. | | not measured alone |

On a quiet machine, in turn, with all of this and the other changes from 5b2f753b to 94735361:

| load, and entries in a block | applying, before | after | rows, before | after |
|---|---|---|---|---|
| 40,000/s, 40 | 8,149, 6,852, 6,505 | 3,169, 3,261, 3,839 | 2,442, 1,924, 1,850 | 1,275, 1,329, 1,448 |
| 40,000/s, 320 | 4,386, 3,870, 3,084 | 3,012, 2,700, 2,946 | 2,460, 2,200, 1,853 | 1,435, 1,292, 1,400 |
| 400,000/s, 1,000 | 2,364, 2,112, 2,028 | 1,908, 1,866, 2,153 | 1,544, 1,355, 1,303 | 969, 954, 1,032 |

The process's whole time hardly moved, with medians 3 to 7% lower, since the signatures only changed goroutines and the owners' chains were added.

With a million accounts and even traffic, one run of `BenchmarkChanges` went from 9,102 to 2,201 ns at 40,000/s, and from 6,137 to 3,775 at 450,000/s.
An arena keeps every replaced node, so past 64 MiB and four times its first size the newest version moves to a new one.

A voter has three goroutines for its commits, and each takes whichever step is due. With a goroutine for each step, every block of a light log would wake two more threads.
Letting a second goroutine fetch just the next commit was rejected on paper: it takes a tiny one while a large one is applied, and the large one after that is checked with nothing beside it.

## Tried, and not kept

| idea | result |
|---|---|
| Grafting 512 rows at a time, so that their nodes are still in the cache when they are hashed | No gain in one run of each load. |
| Storing and publishing a block beside the applying of the next | Not built. It is 14% of the goroutine, and every user of the replica's lock relies on the state and the view being at one size. |

## What is left

**The 600 ns are missed.** At 400,000/s with ten million accounts the applying goroutine takes 1,900 ns, which caps a node near 520,000/s. By a profile on the shared VM:

| share | work |
|---|---|
| 62% | the ledger, nearly all in misses of the cache and in saving pages for snapshots |
| 22% | decoding the entry, copying its rows, and salting and encoding its outcome |
| 14% | the block's record and tiles |

So even the ledger alone is over the aim. Hashing rows limits no rate, since a slow round only covers more entries, but it delays reads of one's own write.

**A learner's half core is missed too.** On separate, busy VMs one took 0.99 core, with its reads. Its profile is flat, and hashing is a tenth of it.
The mesh's system calls and wake-ups were not reduced: the plain way is fewer blocks, which makes every learner staler.
