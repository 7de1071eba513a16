# A vote's way to the disk

## The problem

On 18 busy VMs at 40,000 commands/s, a command's mean wait was 1.8 to 4.3 ms for the log's sync, and 5.6 to 7.7 for the notary. A bare sync took 0.6, and a round trip in a region 1 to 2.
Each batch was also summed and copied under the core's lock, and the log's writer took about 1 µs a command.

## Two durable steps are the floor

| Idea | Why not |
|---|---|
| Call the notary beside the sync | A disk that is one write behind its notary has either lost power before it spoke, or been restored after. Only something written between the sync and the vote tells those apart. |
| The same, and confirm without waiting, or without the notary's sync | A power cut loses the confirmation, so a copy from just before it passes. That is narrow, and still weakens P6. |
| The notary keeps the votes, and gives them back | A vote also promises its batches, and the leader's come with the cut. The notary would need the whole log. |
| Drop the sync of `head` | It already runs beside the call, which is longer. And it still finds damage when the notary is lost too. |

These were reasoned, and not built. So the work went into the waits around the two steps.

## Calls overlap

A vote waited for the rest of the call in hand, and then for its own. Now each sync is sent as it ends, by the goroutine that ends it, and the notary takes one sync for all that came during its last.
In the simulator a call of 1, 2 or 4 ms adds exactly that to the slowest command. Its test used to allow two calls.

Each request lists all that the notary may hold, so the newest covers the others, and only that is ever repeated. The trap is that a notary refuses a request which a later one has overtaken. Believing that would erase a true disk's keys, so only a refusal of the newest counts. The simulator reorders calls.

**The VMs have not shown the gain.** In two later runs, on busier hosts, the stage's means were 4.3 to 10.5 ms. The aim of 2 ms is not met there: a round trip and a sync alone come to about that.

## Zeros ahead, again

[Zeros](writing-segments.md) had been taken out since they double the bytes written. Now a voter writes them only while the disk takes them four times faster than the log grows, and otherwise only allocates the next file.
A file's length then no longer shows that an older copy was put over it, so each sync reads back its last bytes.

`BenchmarkVoter` on a quiet 32-core VM, three times each in turn:

| | plain appends | prepared |
|---|---|---|
| ext4, 40,000/s: a sync's p50, ms | 0.58, 0.46, 0.38 | 0.33, 0.33, 0.32 |
| its p99 | 1.95, 1.14, 0.64 | 0.81, 0.79, 0.69 |
| ext4, 600,000/s: write and sync, ns an entry | 4,438, 1,497, 1,482 | 1,487, 1,455, 1,281 |
| in memory, 600,000/s: the same | 729, 715, 710 | 437, 422, 383 |

In memory that saves no CPU. It moves the taking of pages to another goroutine.

Direct writes were tried in a small program, with 44 KB a sync, twice on a busy disk. An append's median was 3.2 and 2.6 ms, and 2.4 and 1.6 if direct. Over zeros it was 0.8 and 0.9, and 0.6 and 1.4 if direct.
So they add nothing certain to zeros, and would send the archive's and the learners' reads to the disk. They may still win at the highest rates, which was not tried. This disk refused `FALLOC_FL_WRITE_ZEROES`, which would make the zeros free.

## The writer copies the batches

Staging now only reserves a batch's place, and whoever first writes or reads it copies it. On a busy host that fell from 173 and 158 ns an entry to 5 and 4.
The copy is checked against the batch's sum. Later records are in the stream by then, so a mismatch stops the node.

**A wrong guess** was that this check could replace the one under the core's lock. A batch that had changed earlier then stopped the node with no alarm, where the voter used to take a good copy. So one pass over each batch is still under the lock.
