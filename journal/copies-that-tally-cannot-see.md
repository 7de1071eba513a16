# Copies that Tally cannot see

Three ways to lose archived entries had been filed as limits: a move of the archive, a copy that is not apart, and packs that are lost with their roots. A model that wrote none of the arguments tried to refute each.

## Two opposite moves with no shared lock: refuted, and fixed

The argument was that a mark in place of a lock cannot tell a killed move from a paused one. It need not: the later move can take the earlier one's power away.

| option | outcome |
|---|---|
| A mark of the move's direction in both folders | The proposal. A paused move whose twin has finished would still delete after a move back. |
| Hide the original, and read the copy again before deleting | Safe on one host. A network client may answer the second read from its cache of names. |
| **Delete by renaming into the move's own folder** | Chosen. A move makes that folder in the old place, and then removes every such folder in both places. Of any two moves, or any ring, one removes the other's folder before it reads a copy. The server refuses a rename into a folder that is gone. |

It was tested on one host with the lock's file deleted, and not over NFS. A move out of a place whose folders lie on several file systems now fails, and deletes nothing.

## `mv` and a power cut: stands

| try | outcome |
|---|---|
| Have nodes keep their log until the archive has been read from its new place | They pruned it before the move. |
| Keep parity of the archive on the nodes | Parity that survives the loss of every object is a second copy. |
| Make `mv` fail or sync | [Tried before](bugs/masons-2.md). `cp` and `rm` do the same harm. |

No process of Tally's runs between the copy and the cut. It is the known issue `masons-2` again, with its test.

## A copy that is not apart: refuted in part

"Nor can it see that two file systems share a device" was wrong for partitions, logical volumes and arrays, since Linux shows their disks in sysfs. A release now follows both folders down to whole disks.
That was tested on a model of sysfs only. Memory was visible too: see [move-into-memory](bugs/move-into-memory.md).

It stands for a server's cache, for ZFS and btrfs pools, for disk images, and for a server that keeps its files on the node's disk. Such a copy gives the same answers as a true one to every call that Tally can make.
Waiting until a cache has forgotten bounds nothing, and a second archive may be on the same server. It is the known issue `unseen-copy-1`.

## Packs that are lost with their roots: narrowed

A proof through a hash that is nowhere would be a preimage. So a fix can only keep the hashes in more places, or keep them from being dropped.

| try | outcome |
|---|---|
| Roots in the replicated state | Not built. Every voter has them already, on the same disk as its state, and every node that prunes has its own. It would add only the other learners' copies, for a format and 27 MB a day on each node at 40,000 commands a second. |
| See that no operator's step drops them | Built. A voter that has yet to copy the roots [holds up](what-a-voter-holds.md) the next restart, wipe or swap, and audits and backups [name damaged or missing roots](bugs/audit-passed-over-runs-and-roots.md). |
| Serve an entry under its own seal | Built earlier, and [taken out](bugs/curators-1.md). |

What is left needs the packs, their objects of roots and every node's roots to be lost together. It is the known issue `lost-roots-1`.
