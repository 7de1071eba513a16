# One stream, and a tree of tiles

The store must sync votes and payload together, write payload once, answer by index, by id and with proofs, and
keep start-up and memory flat over 3.5 billion entries a day. These options were weighed by reasoning; only the
last of each table was built. docs/performance.md has its figures.

| Journal and log | |
|---|---|
| A write-ahead file, and a log beside it | Payload is written twice, or two files need syncs in the right order. |
| One stream for both | One sync. A block points at batches that are already there, so entries lie out of order, and retention must track the lowest position that it still needs. |

| Index | |
|---|---|
| An embedded key-value store | Compactions compete with the syncs, and a look-up by id is the only query that needs keys. |
| A flat file for each kind of value | Simple, but six or more files to cut back after a crash and to prune. |
| Tiles of 256, as a tree in one stream | The tiles are both the Merkle trees and the index. Only the unfinished tile of each level is state. |

Ids need no index of their own. They are UUIDv7s, logged close to their timestamps, so each tile's range of
timestamps narrows a look-up to a few. A Bloom filter of 256 bytes a tile covers the case where one client's wrong
clock widens every range.

Tiles have their own stream, and are not mixed into the log, so that the loss of one file takes only one of two
copies. The index knows each entry's position and leaf, so a peer's copy can be checked and put back in place. The
log's block records can give each tile again.

A learner that catches up is limited by the one goroutine that applies and appends, and the store took 44% of its
time. Hashing a large block's tiles on four goroutines took `Append`'s caller from 1.37 to 1.09 µs an entry
(`BenchmarkAppend`, medians of three on a busy 32-core VM; the serial version is `sharesToSpread` set out of reach).
Today the results are hashed later, and those goroutines are gone: see [what-a-learner-costs.md](what-a-learner-costs.md).

## A torn tail or damage

A bad last record may be a write that a crash tore, or a synced one that rotted.

| Option | |
|---|---|
| Each record says how far the stream was synced | Says nothing of the last record, nor of a file that was cut short. |
| A second sync, of a marker, after each | Doubles the latency. |
| Guess from the bytes: a tear leaves zeros | A wrong guess after a power cut makes all three voters report lost data, and stop. |
| A marker in another file, written after each sync and synced once a second | Exact after a crash of the process. After a power cut it may be a second old, and the voter is unproven anyway. |

## What went wrong

- Checkpoints were first written to a new file and renamed. Retention could then free no space on a full disk,
  since it had to write a checkpoint first. Now two files are overwritten in turn.
- A missing first segment was taken for a pruned one, so its repair was refused and the read retried for ever.
  The test that harms each file in turn found it.
- With retention on, a learner found damage in entries that every peer had already dropped. It could neither repair nor
  archive them, so it would have kept its log for ever. The scenario passed, and only the node's alarms showed it. Repair now asks the archive too.
- A node could not start on a full disk, because it replaced its boot record through a new file. The store's own tests
  passed; a test with a whole voter found it.
- One restart at each length made start-up look 2.4 times slower for a longer log. It depended on how long ago the last
  checkpoint and snapshot were, so `BenchmarkNodeAge` now takes the mean of twelve moments.
- An idle voter's log grew by 4.7 KB/s and a learner's by 2.5 KB/s, measured over 10 s of `tally dev`. That is
  400 MB a day, which retention could not drop because no pack of entries ever filled. Quiet stretches now become holes.
