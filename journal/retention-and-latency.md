# What retention costs the commands

## Problem

A four-minute run with retention had a p99 of 55.6 ms, against 36 at best without. All figures here are from one 32-core VM that was busy with other
work, with ext4 mounted with `discard`.

## The disk

Three writers appended 60 KB and synced every 1.5 ms, for 2.5 s beside each kind of work. Their syncs, in milliseconds:

| Beside them | p99 | Longest |
|---|---|---|
| nothing | 1.1, 1.4 | 3.9 |
| unlinking four files of 64 MiB together | 12.4 | 24.1 |
| unlinking them one every 180 ms | 11.2 | 14.3 |
| cutting each by 4 MiB every 10 ms | 2.2 | 2.4 |
| writing and syncing objects of 4 MiB | 4.0 | 4.5 |
| the same in pieces of 512 KiB, waiting for each | 1.6 | 5.1 |
| three writers of each object | 5.5 | 7.4 |
| syncing clean files and folders, as a node that only compares does | 1.4 | 1.9 |

So spacing the deletions out does nothing, and a deleted file is now cut in steps (`disk.Shedding`). Backups, audits and loans rely on an open file
outliving its name, so a file is cut only if the kernel grants a write lease, which it does to the last user alone.

## When the archive is written

Entries used to go to the archive in one burst after each snapshot. They now go at each agreed state hash, which also lets the newest snapshot
be lent, and the log before it be dropped, a whole interval sooner. That alone made things worse: nodes that start together look at the archive
together, so two or three wrote each pack. A random pause ended it. For 24 s at 40,000 commands/s, with four learners and 256 MiB retained, one run each:

| | p50 | p99 | The voters wrote |
|---|---|---|---|
| nodes in step | 22.6 | 40.5 | 5.7 GB |
| a random pause | 18.5 | 33.3 | 4.7 GB |

Leaving out the syncs of a node that only compares showed no gain beyond the noise, so they stay.

## A disk that seemed to grow with the log's age

`BenchmarkNodeAge` showed a voter's folder 25% larger for a log ten times as long. Another run showed it for the learner and not the voter. Printing
the first index gave the cause: it never moved while the benchmark killed the nodes, every 2 to 3 s. After a start, a node compared 32 packs with
the archive before it pruned, which takes 4 s on an idle log. Each folder simply grew from wherever it had been. The first step is now four packs.
With that, the longer log's folder was 25% smaller for the learner and still 18% larger for the voter. A life of two seconds leaves little more time
to compare than the benchmark's growth needs, which probably explains the voter; that was not confirmed.

## The whole scenario

Two runs of `retention.json` on a VM of its own had a p99 of 72.8 and then 35.3 ms. The first had its worst spell around the held learner's release, so
the release was suspected. Played on its own, it gave a p99 of 36. That run stalled five seconds later instead, while the disk's rate fell from 450 to 270 MiB/s.
