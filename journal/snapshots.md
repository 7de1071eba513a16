# When to take a snapshot, and when to take a peer's

## Problem

A snapshot of ten million accounts is 320 MB. Frequent ones compete with the log for the disk, and rare ones make a restart replay
for longer than its 5 s.

## How often

Replay was the part to measure. On a busy 32-core VM a voter loaded its snapshot and replayed 763,000 entries in 2.9 s. A profile of
`BenchmarkReplay` showed 0.65 s of reading and 0.8 s of applying for each million, one after the other, so reading moved to its own
goroutine: the benchmark went from 1.78 s to 1.32 s. That allows about a million entries between snapshots, which is three times the
snapshot's size in log. Writing one took 1.2 s of a learner's CPU. Rarer ones would save that, and miss the restart target.

Writing only the changed parts was reasoned about and dropped: with scattered hot accounts every 1 MiB part changes within a second.

## Only agreed snapshots are written

The first plan wrote a snapshot at its checkpoint and marked it good later. That needs two files, a rule for a crash between them, and
a way to undo a wrong one. Waiting for the two seats' hashes first costs only the pages saved meanwhile. Then every file on disk is
one that a peer can verify, and an outvoted voter can trust.

## Nodes do not align their snapshots

If all nodes kept the same checkpoints, a transfer could go on from any peer. But then all three voters would write 320 MB at once,
when the quorum needs two quiet disks. So each node picks its own moment, and a fetch goes back to its last source first. Parts are
matched by digest, so whatever is equal is still reused. This was reasoned, not measured.

## A far-behind node skips only if there is an archive

Taking a snapshot is always quicker than copying a long log. But a node that skips holds nothing before it, and with no archive, replacing
the nodes one by one would then delete history that nothing was allowed to delete. Without an archive a node copies all it can.

## The id window is taken on a voter's word

Putting the remembered ids under the state hash would let any peer supply them, and would have every learner keep and hash millions of ids that
only voters use. Voters do not lie in the fault model, so a voter asks a seated one.
