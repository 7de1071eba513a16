# Which archive, and who checks it

## Problem
Nodes pruned into an empty mount point. They never looked at an object again once they had saved it. Each retaining node made
23 requests a second. A voter that came by the runbook had no archive, so after two replacements a wiped voter could not return.

## Telling a new folder from an empty mount point
| option | |
|---|---|
| Always demand `tally archive init` | Safe, but it breaks every documented set-up, and a bucket cannot be unmounted. |
| Compare devices, or read `/etc/fstab` | Guesswork: automounts, containers and bind mounts all differ. |
| A random id, agreed through the log | It shows that two nodes see different folders, but not which is right. Contents are verified anyway. |
| **A label, written once two nodes have found the folder** | Chosen. An unmounted folder is visible on one host only. |

A lone node with a private folder now needs the command. Nodes that share a host can still label that host's empty mount point,
if the cluster has never had an archive. Once the place is logged, nobody labels it again.

## Who checks
Only voters save and list. Each seat logs its finding, and learners prune up to the largest size, unless a seat misses objects.
One shared row would flap between a voter that has seen a loss and one that has not yet. In the test, three learners that prune send no requests.

A HEAD for each object would cost 8,192 requests a group, and a listing costs nine. A listing cannot say how many parts a pack
should have, so a count is remembered, and one head is read in each check.

The place moves only when no voter's own setting names it. "The last voter to start wins" would flap too.

## A wrong guess
We gave the store its archive from the facts, once the state had loaded. But loading the state also picks the snapshot to lend, and
deletes the others. A pruned learner that was restarted with no setting kept only its newest, which lay past the archive's end, and
a successor on it never started. The script that showed the fault passed, since it gives every node the flag. The place is now noted in the data folder.

## Joining a snapshot
A snapshot skips the blocks that would show a second history. The node now asks for a consistency proof from its own prefix before it drops
anything. That proof usually needs the archive. A learner that gets none stays stale. A voter cannot wait for an archive that is down, so it
takes the snapshot, votes, and serves no reads until the proof comes.

## Ids for a successor
Three voters that all start from snapshots have nobody to lend them the recent ids. A learner has them, but may lie, and a missing id
is a payment booked twice. They are read from the archive's verified entries instead. That costs a horizon of whole entries, 2.4 GB at full rate.

## Reading backwards
A statement learns each index from the entry after it, so round trips cannot overlap. Each line cost a table, several summaries and the entry, in turn.
Now a head is one request, proved hashes are kept, a proof is fetched beside its entry, and heads are read ahead of a reader that walks back.
301 lines, one in each pack, on a mock whose requests take 20 ms, took 20 s before. These changes alone left it at 21 s, because a statement had meanwhile
come to pass over its lines three times. Keeping each entry that is read alone, with its path, brought it to 6.9 s, where one request a line is 6.0.

The bytes are unchanged, at 280 KB for each pack touched. Fewer would need a new format of head.

## Light traffic
Only a pause of a whole minute gave its empty blocks back, so one command every 20 s kept them all. Now every pause of 8 KiB does, up to the first journal
record that a later block points into. In the test, under a quarter of the idle bytes remain. Snapshots are also due by the log's growth, and not only by its entries.
