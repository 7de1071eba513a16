# No error and no repair deletes the last copy

## Problem
One read of the log failed with EIO as each of three voters started, with every byte sound. All three cut their logs from 2,000
entries to none. The store's tests failed every write and sync in turn, but their file system could not fail a read.

Looking for the same kind, we found four more:

- Real damage also cut the log with no copy, though the entries after one bad record are mostly sound.
- A pruned node that lost both checkpoints deleted its whole log, and the `index_damaged` alarm told the operator to delete them.
- A snapshot that gave one read error was deleted.
- Two voters whose folders had been removed went on syncing their open files, and gave a receipt.

## A read error at start
| option | |
|---|---|
| Retry, then treat it as damage | A disk that is away for a minute still costs the log. |
| Sort errors at each place that catches damage | There are five such places, and a tile's repair replaces the error on its way up. |
| **Each stream remembers a read error, and start-up checks that once before it changes anything** | Chosen. A lasting bad sector now needs the operator to move the folder away. |

A running node still treats EIO as damage, since all that it does then is write a verified copy in place.

## Damage
Start-up reads a second time, past the page cache, before it believes in a loss. It then moves the rest of the log to `set-aside/`.

We wanted to delete that by itself once the node had caught up, and found no safe test. "A later certificate" is also true of a
successor that gave those entries up. The cut part may hold votes with no certificate at all. So the operator deletes it.
It is normally under 200 MB: the log since the last checkpoint, and one file.

The folder holds an empty `head`. Whoever copies it back therefore gets the entries, on a voter that counts as having lost data.

A torn tail is not kept. After a power cut, damage in the last second's writes can pass for one. That voter is unproven anyway,
and the entry has a second copy.

## Files that go while the node runs
A watcher alone is late by its interval, and a receipt takes 20 ms. So every sync checks that its name still leads to its file, and
every write that the file is no shorter than it was. That is six `stat` calls a sync. A listing once a second covers the other files.

Mending by name brought a danger of its own. If the true volume is mounted over a node that was started too early, that node would write its checkpoint
and its keys into the true folder. Now nothing is changed by name unless the lock file is still the one that the node locked.

## Checksums that vouch for the wrong bytes
An entry's checksum was taken after its leaf hash, from the same memory. A bit that flipped in between was either served, or made
the node reject every good copy from its peers. Reads for clients, replays and the scrub now check the leaf. Peers still get
bytes by checksum, since they hash them anyway.

## A pruned node's lost index
High tiles are written twice, but side by side, so one lost file takes both. A whole log is simply replayed. A pruned one has only its checkpoint
to say where it starts, so the new index is built after the old one, and the old checkpoint stays until a new one replaces it.
The first block may begin in a dropped file. Its entries are found by trying each offset, and checked against the certified root.

## The test
`TestEveryStorageCallFailsInTurn` tells calls apart by their call stacks, and fails one new call in each round until none is left.
Its twelve cases took 19 to 95 rounds each, and 15 CPU-minutes, mostly in deciding one command at a time. The load now comes in bursts, and
the default run has six cases: once on all three voters, and lastingly on one. Counting calls instead, as the store's own test does, cannot work on a cluster, where their order varies.
