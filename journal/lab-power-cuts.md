# Cutting the power to a real process

## Problem
SIGKILL keeps the page cache, so a kill tests no sync. `power_cut` must take unsynced writes from the real binary on a
real disk, with no privileges, and without changing the timing of the run.

## Options
Only the last was built; the others were reasoned about.

| option | why not |
|---|---|
| A device-mapper or FUSE layer | Needs root or `/dev/fuse`, and FUSE changes every write's latency. |
| Hold writes in the process until they are synced | Then a plain kill loses them too, and the case in which a restarted node relies on bytes that it never synced is not tested. |
| Truncate each file to its last synced size | Misses overwrites, renames and holes. |
| **Write through, and note how to undo each change** | Costs one small write for each real one, and only in scenarios that cut the power. |

The trace spans restarts. In `every-action.json` at 2,000 commands/s, a cut took between 0.5 and 8 MB from each node.

## A sync that lies
The trace sits above the file system seam, so it would believe a build whose lowest layer returns from `Sync` without
syncing, and that is the likeliest way to break it. After each sync that no write overlapped, the tracer asks the kernel
(`cachestat`) whether the last written pages are still dirty. If they are, it believes no further sync of that process.
`TestPretendedSyncIsNotBelieved` plants that bug, and `TestBuildThatSkipsItsSyncsFailsAPowerCut` builds a binary with no
syncs and sees P1 fail in a whole run.

That second test first ran for ten minutes with no verdict. The checks waited for as long as a node made any progress,
which has no bound if a cluster that lost its log keeps adding entries of its own. They now want a tenth of the gap
closed in each wait.

## What it does not do
Shrinking a file and making a folder count as durable at once. Peers see the connections close, where a real loss of
power is silent; add an `isolate` for that.
