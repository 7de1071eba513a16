# The main job on separate machines

## The question
On one machine the voters share a disk or use none, a notary is a loopback call away, and the lab carries every packet. Such runs cannot tell how a command's time divides between
a real sync, a real call to a notary and a real network, nor why `kestrel.json` gave a p99 of 60 to 354 ms on separate VMs at 9981875a and under 50 on one.
The smallest cluster that can tell has a machine for each voter, the spare, each notary, each region's clients and each of eight learners.

Voters and the spare had 8 cores, clients' machines 6, notaries 2 and learners 3. They ran `tally-lab play --direct` on VMs as they came, with data on disk, and the hosts' network made the delays.
Times are in ms. "Withheld" is the share of the voters' processor time that their hosts kept.

## Every run

| commit | scenario | withheld, % | bare round trip a-b, a-c, b-c at p99 | p50 / p99 | notes |
|---|---|---|---|---|---|
| 4c225c55 | `steady` | 12, 8, 28 | 34, 63, 75 | 37 / 124 | |
| 4c225c55 | `kestrel` | 7, 3, 3 | 22, 36, 36 | 34 / 62 | Void: one clients' machine started late, so the load was two thirds. |
| 94735361 | `steady` | | | | Void: all three started late. |
| 4c225c55 | `steady` | 5, 32, 21 | 35, 42, 56 | 49 / 101 | Other VMs, as are the next two. |
| 94735361 | `steady`, profiled | 27, 36, 23 | 47, 65, 71 | 58 / 125 | A voter took 53 CPU s, against 65. |
| 94735361 | `kestrel` | 15, 31, 11 | b-c 61 | 53 / 1,500 | 7,296 commands were refused. Nine machines were stopped before they had written their records, so it was not judged whole. |

On such hosts the bare round trip's p99 alone can be over 50, so these runs show causes and not the target.

## What they showed

- **The notary was the largest stage above the floor:** a mean of 5 to 8, against 2 for the voter's own syncs. On one machine it is 0.6. We had expected the syncs.
  A call waited for the one in flight, so calls [now overlap](notaries.md). The stage still took 5 to 6 on hosts that withheld far more, so that gain is not shown here.
- **A swap took 0.9 s, and then left its region without a voter for 6 s.** `tally replace` looked at the cluster seven times in turn. It also gave the candidate its notary, which restarts
  the candidate's core, and then seated it 0.45 s behind, so that it missed the first slots of its term. One look now ends a step and begins the next, the links open meanwhile, and the swap
  waits until the candidate is within 20 ms. That demand eases to the old 500 ms over half the command's patience, since a candidate on a poor link may never be level.
- **The second herd took 3.2 s, and the first 1.5.** The leader fails just after the second release, latency doubles, and the budget for catching up blamed itself. It now learns the usual latency anew in each term.
  We considered relearning it whenever yielding does not help, but a full link with a short queue looks the same, and would then get more traffic.
- **The restored voter was out for 21 s,** after a backup of 23 s. See [a shorter restore](a-shorter-restore.md) and [a returning voter](a-returning-voter.md).
  We took the seconds of collapse for its catching up, but they began before it had fetched anything. Their cause is not known.

## Before and after, in turn
A third set of VMs ran `kestrel.json` six times, the newer build first. Its reports are `pool/kestrel-notaries-*`, and [the performance page](../docs/performance.md#on-separate-machines) has more of its figures.

| | 4c225c55 | 7d39b20e |
|---|---|---|
| most withheld from a voter, % | 24, 21, 44 | 33, 22, 24 |
| p50 | 45, 46, 45 | 41, 41, 40 |
| p99 | 240, 953, 127 | 169, 467, 102 |
| refused | 0, 13,891, 0 | 0, 4, 0 |
| the notary's stage on the calm spare, mean | 6.8, 6.5, 6.5 | 2.5, 3.0, 3.4 |
| the backup, s | 28, 22, 37 | 23, 18, 20 |
| from the restored voter's stop to its vote, s | 32, 19, 35 | 13, 11, 13 |
| the second herd is current, s | 2.3, 2.1, 2.1 | 1.7, 1.7, 2.0 |
| the swap lands while the learners are held | never | once |
| changes of term | 5, 10, 5 | 14, 22, 7 |
| voter c's CPU, s | 229, 217, 235 | 207, 203, 195 |

The ranges of p99 overlap, so that gain is not shown. The swap is no quicker either, and waiting for a level candidate probably made one take 2.7 s. The slow backup put every restore after the second herd, so the budget's new rule was not tried.
One `steady` run of the newer build had 45 / 112, with 37% withheld from the leader.

**The cluster was quicker without its starved voter than with it.** In the first run each second's p99 was 44 to 78 while a was away, and mostly over 100 before. The lead kept returning to a, and its clients stayed with it.
Choosing leader and voter by the tail of their latency is the next thing to try. Why that run's first herd took 30 s was not traced.

## On one machine
Each pair ran in turn on a 32-core VM with no other work, with data in memory.

| | 4c225c55 | later |
|---|---|---|
| `steady` cut to 9 s, p50 (7a005195) | 21.8, 21.4, 19.8, 20.2 | 20.6, 20.0, 19.6, 19.1 |
| its p99 | 41.7, 36.5, 34.2, 34.4 | 36.5, 35.9, 34.4, 34.8 |
| its p99 with cuts that ignore strain | | 45.5, 35.0, 34.7, 33.7 |
| its voter a, CPU s | 24.0, 22.6, 23.0, 23.4 | 23.5, 23.4, 23.5, 23.5 |
| all of `steady` on a restless host, p50 / p99 (547082df) | 33 / 109, 27 / 322, 20 / 6,210 | 68 / 472, 28 / 104, 26 / 47 |
| `failover` on a starved host, unsaved (4f2de087) | 94,894, 353,082, 0 | 0, 0, 0 |
| its p99 | never, never, 102 | 496, 152, 93 |
| thousands saved a second, of 450 offered (debdae9c) | 357, 336, 345 | 326, 345, 311 |

## A voter that stayed a second behind
Within 25,000 entries of the end, a voter stopped fetching from several sources and streamed from one. A lower constant would mend 20,000 commands/s, but at 300,000/s the log grows by more than either
during one search, and the voter would never stream. So it fetches for as long as that halves the gap. `mixed-tight` on a quiet machine, a74bb77d and 2c2387c4 in turn:

| | before | after |
|---|---|---|
| p99 | 3,860, 46, 4,410 | 43, 44, 64 |
| not saved | 3,543, 0, 1,732 | 0, 0, 0 |
| the longest gap | 1,982, 52, 1,987 | 62, 34, 54 |
| the killed voter is back, s | 5.9, 5.7, 6.2 | 3.0, 3.2, 3.0 |

## Two more questions
A model and the lab both say that working round a starved voter halves the tail. Only real hosts can say whether their pauses are like those, and whether a swap is quick when the operator's calls cross a network. Eight learners are enough for that.
400 learners as processes fit one machine only at 500 commands/s. Whether the feed, the herd and the voters hold with 400 at 40,000/s takes a machine for each.

The reports are `pool/kestrel-faltering-*`. The first two runs share one set of VMs, and the next four another, in this order. "Variant" sends [every pausing follower's clients to the leader](a-voter-that-falters.all-to-the-leader.patch).

| build | most withheld from a voter, % | worst bare round trip, p99 | p50 / p99 | terms | restored voter, s | swap, s | herds, s |
|---|---|---|---|---|---|---|---|
| b57d4eb0 | 4 | 36 | 29 / 52 | 5 | 8.0 | 0.29 | 2.4, 2.4 |
| b57d4eb0 | 9 | 40 | 32 / 60 | 5 | 7.3 | 0.24 | 1.9, 2.4 |
| 01c84781, profiled | 9 | 45 | 32 / 80 | 7 | 4.0 | 0.30 | 1.8, 2.1 |
| its variant | 8 | 43 | 34 / 77 | 6 | 4.5 | 0.35 | 5.6, 2.0 |
| 01c84781 | 13 | 75 | 34 / 347 | 5 | 4.5 | 0.25 | 2.4, 2.2 |
| its variant | 16 | 87 | 43 / 82 | 23 | 4.4 | 0.38 | 2.6, 2.8 |
| b8e93c0a, 400 learners | 36 | 149 | 84 / 1,160 | 9 | 18.5 | 0.34 | never |

The first six had far calmer hosts than the runs above, so they do not show how much of the gain in p99 is ours. One `steady` run on the first set had 29 / 48.
The variant raised the median, added a quarter or more to the leader's bytes and once made the lead flap. Its p99 was no worse, so two runs do not settle it, and we left it out.
With eight learners the p99 is made by the seconds in which b and c run alone: see [the worst seconds](the-worst-seconds.md).

With 400, each second's p99 was about 100 before any event, and 2 to 3 s after the first release. The median learner's host withheld 7%, and one in ten 27% or more.
Commands waited 22 to 52 for admission on average, against almost nothing with eight. We have not traced how much of that is c's host, the network, or the clients' machines, which also made 40,000 proved reads a second.
The restored voter spent 9.5 s waiting for slow sources, which take equal turns. [Three learners stopped for good](stuck-learners.md).

## On one machine, again
d555b58c and f2f11696 ran in turn, with data in memory. The first pair's host was busy.

| | d555b58c | f2f11696 |
|---|---|---|
| `steady` cut to 10 s, p50 / p99 | 23.8 / 43.0, 20.3 / 40.1, 18.5 / 33.1 | 24.0 / 44.8, 18.2 / 32.4, 18.2 / 32.0 |
| its voter a, CPU s | 22.4, 25.1, 25.6 | 23.5, 24.9, 25.2 |
| `busy-host`, p99 | 74.0, 73.5, 69.6 | 71.1, 67.0, 68.7 |
| thousands saved a second, of 600 offered | 357, 371, 364 | 393, 416, 437 |

## What grows with the learners?
The run with 400 changed three things at once: the learners, the reads that the clients' machines make, and the hosts. One machine cannot run even 30 learners at the full rate.
A hundred learners, with every log and the voters' profiles, once with 10,000 reads a second and once with 40,000, should tell the three apart.

Then three changes were made from those records: quick sources first, a link's window on a jittery path, and the admission window after a slow spell. The last two were only simulated.
Do they end the refusals and shorten the restore on real hosts? The same hundred learners answer that. 400 would add nothing while a hundred miss the target.

The reports are `pool/kestrel-100-learners-*`, and `pool/kestrel-final-*` for eight learners on the last row's VMs.

| build | reads a second | most withheld from a voter, % | worst bare round trip, p99 | p50 / p99 | refused | restored voter, s | learners that never caught up |
|---|---|---|---|---|---|---|---|
| 5d0f4bcf | 10,000 | 27 | 105 | 62 / 140 | 0 | 14.0 | 4 |
| 5d0f4bcf | 40,000 | 17 | 124 | 79 / 830 | 1,686 | 15.4 | 2 |
| bae9245d | 40,000 | 14 | 53 | 35 / 93 | 0 | 5.2 | 0 |

The last run had other, calmer hosts, so it does not show how much of the gain is ours. Minutes later voter a's host withheld 21 to 36%, and eight learners gave a p99 of 677, 87 and 178.
So the tail follows the hosts and not the number of learners. The waits for admission are not gone: in two of those three runs they averaged 33 at voter a, and the worst seconds were those of the swap.

Quick sources were timed alone, a6ba0a5a and 7320f501 in turn on one machine, with a voter away for 19 s and a third of the learners paused as it returned.
It was back after 5.6, 5.6 and 5.6 s before, and 4.1, 3.8 and 3.6 s after. The two windows were not timed alone.
