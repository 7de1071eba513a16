# A slow spell that stays

## Problem
[On separate machines](main-job-on-machines.md) `kestrel` with 400 learners had a p99 of 1,160 ms, and refused 4,112 commands at 40,000/s. We looked for work in the voters that grows with the learners, and found none of any size.
Each row is one run, on different builds and VMs, except that the two with 100 share both. Times are in ms.

| learners | reads/s | most withheld from a voter, % | worst bare round trip between voters, p99 | CPU s of a, c and the spare | the notary's stage, means | admission, largest mean | p50 / p99 | refused |
|---|---|---|---|---|---|---|---|---|
| 8 | 800 | 4 | 36 | 230, 215, 208 | 2 to 4 | 2 | 29 / 52 | 0 |
| 8 | 800 | 13 | 75 | 210, 208, 192 | 4 to 8 | 11 | 34 / 347 | 0 |
| 100 | 10,000 | 27 | 105 | 201, 211, 211 | 7 to 23 | 0 | 62 / 140 | 0 |
| 100 | 40,000 | 17 | 124 | 236, 216, 227 | 7 to 16 | 82 | 79 / 830 | 1,686 |
| 400 | 40,000 | 36 | 149 | 253, 197, 235 | 7 to 12 | 52 | 84 / 1,160 | 4,112 |

- **The p99 of about 100 before any event fits the hosts.** With 400, the bare round trip from a to c, nominally 22, had a median of 35 and a p99 of 143. The learners may load those hosts, but the records cannot show that.
- **The clients were not the limit.** They sent 6.5 late at p99, and the voters' own stages hold most of the wait.
- **The worst seconds began in the network.** In the second of the first release every bare round trip between voters stalled, for up to 608, and 15,452 receipts came. The swap fell in the same seconds, and c then fell behind six times in 13 s.
  The second release had as many learners calling, and its second had a p99 of 452. So their testimony does not explain the first.
- **Other spells outlasted any stall.** Commands were refused from 55 to 57 s, and p99 was over 1,300 from 79 to 81 s, when the probes recorded no stall between voters. With 100 learners one voter's commands waited 2 s for admission, while the others' did not wait.

Two controllers turn a short slow spell into a long one. We reproduced both in simulation. **The records cannot tell which acted on the VMs, and neither change has been timed there.** The lab's report now has `voter_seconds` for that:
a wait in admission beside a link's backlog is the link's, and otherwise the window's.

## The admission window kept the spell's rate
A [closed window](admission-by-rate.md) keeps the rate that the log had when it closed. After a slow spell it beat that rate easily, and took this as leave to shrink. Only two rounds at the base latency reopened it quickly,
and a voter's absence or a busy host rules those out.

In the model the load is 40,000/s. The capacity falls from 200,000 to 10,000 for 1.5 s, and the way is then longer. Cells are the seconds until no command waits or is refused: the mean and the worst of 40 seeds, watched for 15 s.

| the aim doubles when the rate... | 18 ms longer | 60 ms, busy hosts | 120 ms, busy hosts | the model's other tests |
|---|---|---|---|---|
| never, as before | 4.1, 15 | 2.5, 12.8 | 4.0, 15 | pass |
| is under the usual one | 0.2, 0.3 | 0.7, 0.8 | 3.3, 13.5 | an overload does not end on a much longer way |
| gains 5%, under the usual one | 0.8, 1.8 | 0.9, 1.5 | 2.3, 15 | pass |
| gains 2%, under 1.4 times that | 0.6, 0.8 | 0.8, 2.3 | 1.7, 4.0 | the bottleneck that works in batches fails |
| **gains 5%, under 1.4 times that** | 0.8, 1.5 | 0.8, 1.5 | 1.8, 4.0 | pass |

Refusals after the spell fell by 73, 65 and 44%. Five kinds of true overload gave the same rates and latencies as before.
With no bound by the usual rate, lucky spells on pausing hosts widened the window in a true overload: the lanes' p99 rose by up to a third, and backlogs drained too slowly.

## A link on a jittery path regrew by a packet a round trip
After a slowdown the window grew quickly only in rounds in which nothing waited. The [trial for jitter](bugs/herds-6.md) needs losses that go on, so it never ends once the congestion has passed.
A queue that a growing window fills only gets longer. So a round now also counts as clear if its wait fell by more than it has risen since the slowdown.

A simulated link carries 14 MB/s over 22 ms, and is capped at 3 MB/s for half a second, with 9 s of load left. Each cell has three seeds.

| jitter, ms | seconds of writes over 60 ms late: before | after | CUBIC's share of a full link, %: before | after |
|---|---|---|---|---|
| 1 | 1.5, 1.5, 1.4 | 1.5, 1.5, 1.4 | 34 to 41 | 32 to 40 |
| 4 | 7.8, 7.9, 6.4 | 3.3, 3.5, 2.5 | 24 to 27 | 25 to 27 |
| 8 | 9.0, 9.0, 9.0 | 3.8, 3.4, 2.8 | 27 to 28 | **18 to 20** |
| 20 | 8.7, 9.0, 8.4 | 3.0, 2.3, 4.7 | 21 to 26 | **13 to 14** |
| 2, and a host that pauses for 30% of the time | 1.9, 2.1, 2.3 | **2.0, 2.2, 2.9** | 35 to 39 | 31 to 37 |

A capped link is filled as well as before. If the VMs' jitter is all pauses, this change gains nothing there.

## Not solved
- Commands are still refused during a slow spell of a second, and just after it.
- With 20 ms of jitter and 0.1% loss in clumps, a link fell behind in two seeds of three, before and after.
- A link with 30% to spare and a 5 ms queue falls behind if a host on the way pauses, before and after.
- Floods that are refused in their first seconds were not traced.
