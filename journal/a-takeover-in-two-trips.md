# A takeover in two trips

## Problem
A failover left gaps of 62 to 85 ms, and the target is 50. The simulator shows where they go. The leader a stops at 0, on round trips of 12 (a-b), 22 (a-c) and 28 ms (b-c), with syncs that take no time:

| ms | four trips | two trips |
|---|---|---|
| 6, 11 | b and c have a's last message, and their last certificates | the same |
| 19.5, 24.5 | each has heard 13.5 ms of silence, and hedges | the same |
| 33.5, 38.5 | c and b hold both answers of step 4 | the same: each makes the joint proposal, votes for it and signs |
| 47.5, 52.5 | step 5 | **b and c hold the certificate,** and b leads |
| 61.5 | step 6: c decides, and signs | c certifies b's first cut |
| 75.5 | b holds the certificate, and leads | b certifies it |

Each trip also waits for a sync and a call of the notary. Two trips are the floor after the first suspicion: a voter may sign another value only once it knows that its peer has not voted for the leader's, and that signature must travel too.

## Options
| option | verdict |
|---|---|
| [Signed hedges](three-trips-and-jitter.md), in three trips | Left out. A hedger signs before anybody has answered, so two followers hold different votes in most takeovers. |
| Both followers sign one fixed closing value at once, in one trip | Unsafe. The leader and one follower cannot tell whether the third has certified the leader's value or the fixed one. |
| A deputy with the top priority in a second round | Not built. Every proposer of the term would have to skip steps 5 to 7, so the term would have to say so, and a dead deputy costs the gain. |
| **The followers' joint proposal** | Chosen. The first answers of two recorders never change, so their merger is unique without anybody owning it. |
| The next leader sends its first cuts before it has the certificate | Not built. It would spare 10 ms of one region's commands 9 ms, and break R4. |

Three details carry the safety. A race of three proposers in one slot (`TestASlotDecidesOneValueHoweverItsProposersRace`) finds the bugs that `tally-sim plant` makes of the first two.

- A proposer that is shown the joint proposal must take it up, and must first spread it at step 5. If it went straight to step 6, a decider there could miss it, and step 7 would prefer it.
- Only the two followers' answers make it. Any other quorum has the leader's recorder, and cannot rule out the leader's value.
- A leader's value is never made joint, and a hedge's value is marked so that the two cannot coincide. One vote at step 4 and one at step 5 would otherwise be a certificate of an undecided value.
  So a slot whose leader's value reached only one follower still takes four trips. The mark is new on the wire, and so waits for rules 6.

## The rules for lost votes
| rule | with a joint vote |
|---|---|
| A notary's reach | The vote is past the first step, so a disk that is lost with it is covered only by a certificate. |
| What a peer holds | It counts. It shows that neither follower voted for the leader's value, so no certificate rests on a lost leader's vote alone. |
| Whether a leader's next value appends | The vote says nothing of that, so it is taken to. |
| A successor's two journals | **This got worse.** A leader's undecided vote beside a follower's joint one may have become either certificate, so `found` refuses, and says which file to leave out. It takes a cut that reached neither follower, and a loss of both within one trip of the takeover. Any signature before the decision has this cost. |

## Figures
Simulated ms, with a command each millisecond at each voter, notaries, and the leader paused. A kill gives the same.

| a sync and a call take | longest gap: before, after | slowest command in b | in c |
|---|---|---|---|
| 0.4 | 66, 38 | 86, 58 | 94, 65 |
| 2.3 | 60, 25 | 106, 74 | 109, 75 |

With slower syncs the leader's last cuts are certified later, by the followers alone, which shortens the gap and no command's wait.

On a quiet machine of 32 cores, `failover.json` ran three times each, in turn, before and after the joint proposal alone.

| ms | before | after |
|---|---|---|
| the gap at the kill | 64, 63, 62 | 27, 33, 26 |
| at the pause | 57, 62, 80 | 27, 32, 40 |
| while the leader's links were slow | 61, 61, 66 | 68, 69, 59 |
| p99 of the run | 58, 71, 64 | 54, 60, 71 |
| p99.9 | 117, 122, 133 | 109, 116, 114 |

## What else a failover cost
We then cut 26 s of that scenario into slices of 20 ms, at 20,000 commands/s on twelve shared cores. These figures are indications, from one run of each build.

| finding | change | effect |
|---|---|---|
| The slow leader's notary is slow too, so it gave up its lane every 3 s, and each admission stops the log for a round trip of the quorum. That took the slowest commands to 72 ms. | A leader puts off admitting a slow or trailing voter for up to 5 s. | Simulated, the others' slowest command meanwhile went from 63 to 31 ms. |
| The slow links passed for a faltering host, whose clients then stayed away for seconds after they had healed. | A link that stays slow adds nothing to a voter's delay. | Simulated, it leads again within 2.5 s. |
| A leader that paused for 200 ms every few seconds got the lead back after each takeover. | A seat that fails within 8 s of leading waits 0.5 s longer, and four times that after each relapse. | Simulated, 7 pauses 6 s apart cost at most 4 takeovers, and cost 7 before. |
| The failed leader's clients noticed after about 60 ms, and missed the new leader's first cut. They also took no detour until a voter named that leader. | The successor tells its idle streams as it hedges, and clients take the detour at once. | That region's median in the first 20 ms went from 90 to 102 ms to 77 to 87. |

With all four, p99.9 went from 126 to 81 ms, and no gap passed 45. The lead had not yet returned at the third fault of that run, which so hit b.

A calm run of the whole scenario on 32 cores then had a p99 of 48 ms, and gaps of 41 and 28 at the kill and the pause. But the slow leader still had a gap of 57 and a p99 of 96, so the admission was a wrong guess for that.

**Why p99.9 had risen from 96 ms in the sixth release to 119 to 135.** A log of every hedge showed it. While a was slow, c hedged against the new leader b, and lost. We infer a hiccup of b: the simulator does the same after one of 25 ms.
A voter does not hedge while the third is silent, but a slow third is heard. Its answers come too late, so each contested slot took four trips between b and c, and everybody waited for about 110 ms. That is more than a thousandth of the run.
The release waited for 18 ms of silence and not 13.5, which is probably why it met this less often. Now a voter waits out 50 ms of the leader's silence while the third is slow or behind.

With all changes from dc8fadfd to 1b5a5aee, p99 went from 125, 91 and 55 ms to 90, 67 and 46, in turn. The host withheld 9 to 15% in the first two pairs. In the calm pair p99.9 went from 114 to 81, and the gaps at the kill and the pause from 60 and 59 to 21 and 26. **The slow leader still left a gap of 67 ms,** so the hedge was not its only cause.

## What is left
- The run's p99 is no longer set by the takeovers. It comes from the 2 s in which a returning voter starts and catches up on the same processors, and from the 36 ms that the median takes while the central voter is out.
- Commands that the failed leader had already passed on take 105 to 128 ms. They are saved early, but their resend must go through the new leader's lane to learn that. Answering a resend from the id window would spare them about 40.
