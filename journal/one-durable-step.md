# One durable step for a receipt

Times are in ms. Claims are measured unless they say "reasoned".

## The problem
Since [sim-1](bugs/sim-1.md) a batch, a proposal and the votes each waited for a sync and a notary, and each of those also waited behind the one in hand.
On [separate machines](where-the-time-goes.md) the notary's stage took 12 to 17 where its parts take 3, and the stage `cut` held a second sync and call.
A batch and a proposal need only be *unique*, which takes no disk.

## The model
`tally-sim votes` searches every history of one slot. It asks whether two histories look alike afterwards, though one has certified what the other's disks lack or contradict. If so, every rule of recovery forks or stops.

| design | states | must fork or stop after |
|---|---|---|
| `drafts`, as in 8b2565ed | 2.2 million | never |
| `at-once`: name batches, and propose at once | 12.7 | the leader goes back, and one more fault |
| `after-the-leader`: followers vote at once, and release on its signature | 5.8 | the leader goes back, and is then down or rebooted. "I never released" proves nothing, since a follower can go back too |
| `after-the-leader-shown`: its notary also shows the value | 5.8 | the leader goes back, and is then down |
| `one-follower-at-once` | 3.7 | never, but only the leader's region gains. Not built |
| **`tickets`** | 6.6 | **never** |
| `tickets-of-any-life`: a lane outlives its notary's process | 38 | the leader goes back, and its notary is emptied |
| `notary-keeps-the-vote`, beside the sync | 6.0 | two voters lose power: the votes return without their batches |
| `one-syncs-beside-its-notary`: the notary syncs a pending digest beside the voter's sync, and then takes a confirmation into memory | 20 | that follower and its notary lose power, and the leader goes back. Letting two or three do so only adds ways |
| `sync-beside-the-ticket`: followers sync the proposal at once, and call their notaries only once they hear of its grant | 3.7 | never, in histories of up to five faults. The whole search was too long for its two cores |

The first eight rows are from a model's prototype of this program. The program gives the same count and verdict for `tickets`, and agrees on which of the others fail within three faults.

**So a vote's sync cannot run beside its notary's.** A disk that is one write behind has either lost power before it spoke, or been restored after. Only something that is durable elsewhere, and was written after the sync, tells those apart.
What does run side by side: the call and the sync of `head`, the call and the next sync, the calls with each other, and the leader's batch and its ticket.

The last row would save the lesser of a sync and a trip. It was not built: a vote that is on the disk and not yet granted is a third state of the recorder, and only the notary would know which it was after a crash.

## What was built
1. **Tickets.** A proposal waits for one round trip to its notary's memory, which keeps the end of a hash chain for each lane. A boot is a random number XOR the life of the notary's process.
   So a boot belongs to one memory, whatever makes that forget also ends the boot, and one proposal leaves for each slot (reasoned). No rule for votes, quorums or permits changes.
2. **Calls overlap.** Tickets and calls share one stream. The notary decides each in memory as it comes, and takes one sync for all that came during its last.
   Each call lists all that the notary may hold, so the newest stands for the others, and only a refusal of the newest counts.
3. **Named batches.** A batch leaves at once. A second life only makes another branch of the lane, and values say which they take.

All three need rules 6. A notary of 8b2565ed knows no ticket and reads three digests at most, and the switch already waits for every notary's build. So a voter need not find out what its notary can do:
until the switch it keeps its drafts and makes one call at a time. A lane keeps to one way for life, so the switch costs each voter its lane. Zero names take no bytes, so old journals and ordering states keep theirs.

**Leases.** A frame used to show that the last reply had come, which a stream does not. So only a stream's first frame renews the lease, and the probes on a second connection do the rest.
A notary that is away still grants tickets, since no vote leaves for one.

**A successor** that salvages batches whose votes are lost passes over a branch that the log has left. Where two continue the log it takes the first, and counts the other as possibly signed.

## What each gains
The simulator's p99 in a / c / b while a is out, with jitter. Each column adds to the one before. In the last a ticket takes no time, which is as if everything left at once.

| sync, trip to the notary, its sync | rules 5 | tickets | calls overlap | named batches | the bound |
|---|---|---|---|---|---|
| 1, 0.5, 1 | 22.1 / 36.6 / 43.3 | 17.9 / 29.2 / 35.2 | 16.8 / 28.1 / 34.1 | 16.8 / 27.5 / 33.5 | 16.3 / 27.1 / 33.1 |
| 2, 1.5, 1.5 | 30.3 / 50.5 / 57.0 | 24.2 / 36.5 / 42.4 | 21.7 / 34.0 / 39.9 | 21.7 / 32.5 / 38.4 | 20.2 / 30.9 / 37.1 |

So one trip to the leader's notary is all that is left.

On separate VMs, whose hosts withheld 20 to 45% from some voter, `steady`'s p50 was 75, 104 and 76 before, and in turn 61, 49 and 64 with tickets and overlapping calls. The notary's stage fell from 7-20 to 2-10.

Real processes, p50 / p99, at 40,000 commands/s with 12 clients, one learner, no reads, and data in memory. They had twelve cores of a shared VM, which they kept 80% busy, and each run took 9 s.
**These are only indications.** The VM's speed changed from minute to minute, and other changes lie between the first two columns and the third.

| | before | tickets, and calls overlap | named batches too |
|---|---|---|---|
| `steady`, in turn | 21.2 / 37.4, 24.1 / 43.3 | 21.8 / 39.1, 24.9 / 44.9 | 19.7 / 34.8, 24.4 / 42.4; and 37 / 85 with 12% of the time withheld |
| `slow-syncs` | 36.8 / 58.5 | 23.6 / 39.3; and 36 / 66 with 7% withheld | 23.4 / 38.6, 27.1 / 45.6, 29.8 / 53.9, 31.6 / 54.9 |
| the three notaries' cores in `steady` | 0.6 | 0.75 | 0.45 |

A quiet 32-core machine then ran `slow-syncs` three times on each build, in turn. Its p50 / p99 went from 34.5 / 51.4, 34.1 / 51.4 and 35.4 / 53.2 at dc8fadfd to 22.3 / 37.3, 22.1 / 36.6 and 22.8 / 38.1 at 2218b159.
That is 12 less at the median and 14 to 15 at p99, and still over the target of 36. A hundred commits lie between the two builds, so not all of it need be this change's.

With syncs in memory the shared VM's runs show no gain from tickets, since a sync then costs less than waking the notary. In the best run a's commands took 4.3 over their floor within the voter, where 2.1 was the aim.
A ticket took 0.3 at p50 and a call 0.35, and each took 3.4 at p99: that is threads waiting for a processor, and no longer the protocol.

## What failed
- **Two or three syncs at once,** so that none waits behind the one in hand. A small program wrote to a prepared file on this VM's ext4 every 0.1 ms, and timed each write until its sync, three times each in turn:

  | bytes for each write | one sync at a time: p50 | up to three |
  |---|---|---|
  | 4,096, as a notary | 0.58, 0.36, 0.42 | 0.40, 0.48, 0.41 |
  | 11,000, appended as in the log | 0.48, 0.46, 0.48 | 0.46, 0.54, 0.36 |
  | 12,288, in whole pages | 0.37, 0.37, 0.34 | 0.39, 0.28, 0.31 |

  It made twice the syncs, each took that much longer, and the p99 was worse in seven of nine pairs. The lab's added delay is a sleep, and would have shown a gain of about 1 ms that this disk does not give.
  A disk with deep queues might. It would take new layouts for `head` and the notary's record, whose safety rests on one free page, and a descriptor for each sync, since Linux reports a failed write to only one caller of each.
- **No cut sooner than one sync after the last,** so that votes do not meet at the disk, and **no wait for the leader's next batch.** Neither moved the simulator's p99 by 0.1.
- **Tickets first took 5 beside a notary's sync of 10,** in the prototype. The thread that polled the network sat in the sync, and Go let no other take over. Each call's sync now has a goroutine of its own, and starting that wakes a thread.
- **The first `slow-syncs` runs with names cut every 2 to 3 ms.** A voter's best write, from before the disk was slowed, made all later ones look strained. The best is now forgotten after 256 to 512 writes.

## The cost
- One round trip within the leader's region for each receipt. `TestAStarvedVoterCostsNoMoreThanADeadOne` holds its old bound of 37 plus that trip: with a trip of 1 it takes 37.4.
- A notary's restart costs its voter's lane, so one change of term.
- The leader's batch and its cut are two packets to each peer, where they were one.
- Each value and each block's ordering state are 48 bytes longer.

## Evidence
| check | result |
|---|---|
| Tickets and overlapping calls: 1,550 fresh seeds of the two notarised models | No failure |
| With names: 4,700 of those, 1,600 with far more second lives of followers, and 600 without notaries | No failure, with over 700 second batches journaled under one number |
| Planted bugs | All of R1, R2 and R16 are caught. Three new ones were missed at first, and now have scripted tests. In 4,000 seeds no second life was granted two proposals at once; one test let the leader return before it demanded receipts, and kept a branch in an outbox; and no seed had a second life meet its first's batch only in a fetched block |
| The prototype: 25,000 seeds of `notarised-sitting` and 40,000 of `notarised-any` | No fork or stall. One veto was [wrongly called false](bugs/sim-veto.md) |

A quarter of the notarised seeds now begin before rules 6, and their voters learn of the switch one by one.

## On a quiet machine
Three runs in turn on 32 cores, before and after tickets with overlapping calls (83f0b0b3, 787fd7bf). With 1 ms added to each sync, p99 was 57, 61 and 53 ms, and then 43, 41 and 56; the host withheld 14% in the last.
In memory no gain showed: p50 was 28.5, 26.5 and 21.5, and then 23.4, 24.2 and 25.9. Named batches were not timed alone there.
All changes from dc8fadfd to 7d4faa47 together took `steady` from 22.2 / 39.3, 20.3 / 36.3 and 24.7 / 43.3 to 18.3 / 33.2, 18.6 / 34.0 and 20.3 / 35.5.
[Separate machines](forty-learners.md#tickets-and-udp-against-tcp) have a series too.
