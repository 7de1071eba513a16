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

## A small `retain` does not bring large snapshots closer

A snapshot used to be due after half of `retain` at the latest, since retention frees nothing past the one that is lent. With 100 million accounts
and 1,536 MiB retained, four nodes on one disk each wrote 3.2 GB for every 768 MB of log. A learner was killed meanwhile, and commands stalled for 14 s.

| Option | Price |
|---|---|
| Warn the operator to retain more, as before | The default stalls. |
| Always three times the snapshot's size | A disk that was sized for the closer spacing can fill, and then no snapshot fits. |
| **That, until the disk has room for under three snapshots** | The log can outgrow `retain`, but only into room that is free. |

One run of the same 48 s on a busy 32-core VM then had a p99 of 25.9 ms and a longest gap of 15, and saved every command. The learner had
recovered after 7.5 s, against 16.6. No snapshot falls due in so short a run any more: the first comes after 6.7 to 9.6 GB of log.
Latency while one of that size is written, and the restart just before it, were not measured.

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

## Which snapshots a node keeps

A node lends only a snapshot whose earlier entries are all in the archive, and keeps the log from there. Three faults in that were found by
reading, and each has a test in `internal/replica/lending_test.go` that failed first.

**A lagging archive freed nothing.** Only the lent snapshot and the newest two were kept, so the archive had to cross the whole backlog before
the floor moved. Keeping also the oldest after the lent one was the first idea, but after an outage that one lies next to the lent one, and the
same gap follows it. Pruning past the lent snapshot would leave nothing to lend for as long. So up to four wait in between, and the one whose
loss leaves the smallest gap goes first. This was reasoned, and only the last was built.

**The oldest file was taken for the lendable one** after a start, since comparing a long log with the archive again takes hours. Deleting that
file made the node lend the next. Asking the archive would fail while it is down, and a field in the checkpoint would change a released format.
An empty file now carries the index in its name, where no bit can flip and a full disk can still rename it.

**A damaged one stayed for good on an idle log,** whose last pack is never archived. A state cannot be wound back, so the voter takes another voter's.

Reading the documents' warnings turned up a fourth. A voter with no archive lent its newest snapshot to other voters, so with an archive on only
one of them, as the runbook for a full disk leaves it, one outage and then wiping each in turn could lose history. An offer now says if its source has no archive.
