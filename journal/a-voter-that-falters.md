# A voter that falters

## Problem
[On separate machines](main-job-on-machines.md) the cluster was quicker without its starved voter than with it. Every measure that chose a leader or a client's voter
followed the quickest recent sample, so a host that pauses for a third of the time looked as good as a calm one.

`go test ./internal/testing/sim -run '^$' -bench BusyHosts` models that in simulated time: the real core, round trips of 12, 22 and 28 ms, a sync of 1 and a notary's call of 2,
and pauses of 5 to 30. They stop whole processes, or mostly single threads, as a virtual machine's host does. It charges nothing for work.
The figures are ms over 24 s with single threads, from one seed. A change that only reshuffles the pauses moves a p99 by about 3.

## What helps

| withheld from a, b, c, % | before: p50 / p99 | only the lead moves: p99 | clients move too: p50 / p99 |
|---|---|---|---|
| none | 16.7 / 27.7 | | 16.7 / 27.7 |
| 35, 0, 0 | 27 / 58 | 67 | 32 / 36 |
| 35, 5, 5 | 28 / 62 | 67 | 32 / 54 |
| 5, 35, 5 | 27 / 63 | 63 | 26 / 50 |
| 5, 5, 35 | 20 / 68 | 68 | 18 / 47 |
| 30, 20, 5 | 29 / 65 | 67 | 32 / 60 |
| 35, 5, 5, moving on every 8 s | 27 / 65 | 69 | 27 / 61 |
| 20, 20, 20 | 29 / 66 | 66 | 29 / 66 |

36 is the way round the triangle, as with a dead voter. A disk or a notary that takes 30 already cost only 37.

**Moving the lead alone makes things worse.** That region's commands then pass the starved voter on the way out and on the way back.
Sending them to the leader costs nothing, since the voter would have sent them there, and the client's own voter can still send the receipt.
The voter tells its clients when to do so: a client with seven commands a second cannot measure a tail.

If the starved far voter keeps its callers, a cut can name a batch that it has sent only to the leader. The other two regions' p99 were then 31 and 33, and 17 and 18 once the leader passed that lane on.

On real processes, `starved-voter.json` stops one voter for 25 ms in every 75. Three runs in turn on a machine with no other work:

| | ed1fd9d3 | 63a81702 |
|---|---|---|
| p99 | 53.6, 56.4, 60.0 | 50.6, 44.0, 35.9 |
| p50 | 26.7, 27.9, 30.9 | 33.7, 32.0, 28.5 |
| seconds that this machine's own host withheld | 10, 22, 54 | 75, 55, 22 |

The two steady voters took a fifth more CPU.

## How to tell
| measure | result |
|---|---|
| A running p90 of each round trip and sync, added to the map | Blind to a host that withholds 12%. |
| The same at p95, p97 and p98 | Only p98 saw 12%. But a percentile hardly grows with the number of pauses, so it separates 35% from 5% poorly, and with whole processes equally starved the term changed one to four times. |
| **The mean delay, against the steadiest other voter's, and one verdict for the lead, the clients and the relay** | Chosen. |

A seat that is starved only while it leads is tried again after 2, 8, 32 and then 64 s of calm. Over the first 24 s that still gives a p99 of 44.

A restarted voter's mean begins at zero, and at first that made both its peers falter. A much younger voter is now no yardstick.
On separate machines a restored voter once got its lead back 4 s late. The simulator does the same if the syncs of a catch-up count, so they no longer do.

## Needless changes of term
- Time for any rival counted towards one handover, which then went to whoever looked best at that instant. Each rival now has its own count.
- A leader that woke from a pause had no fresh echo, took itself for unheard, and handed over four times as fast.
- A trace of `far-300` showed a hedge long after its fault, and a change of term that took 1.3 s. That is probably the unexplained dip of earlier runs. In the simulator a pause of 200 ms there cost 1.4 s, and now costs 0.2:
  the silence that brings a hedge grows to a round trip less 50 ms. One run each of `far-300` and `far-150` on a busy host then saved everything with no change of term, and was normal in the second after the fault.

## When all three pause
A takeover needs 13.5 ms of silence and three trips of 14, so no hedge can beat a leader's pause of 30. The followers' pauses can be avoided:

| p99 | 5% each | 20% each |
|---|---|---|
| as built | 48 | 66 |
| the leader passes on every lane | 47 | 66 |
| cuts that ignore strain | 48 | 68 |
| every voter sends every receipt | 46 | 62 |
| every client sends to the leader, and its own voter sends the receipt too | 41 | 61 |
| both of those ([the patch](a-voter-that-falters.all-to-the-leader.patch)) | 40 | 58 |

The last two triple a starved leader's intake and bytes, which the model does not price. They are left out until real machines show a gain.

## Not solved
- A follower with 12% withheld stays under the threshold, and its region's p99 is 56 where 36 could be had.
- It takes 3 to 5 s to work round a host that withholds 35%.
- The verdict always prefers p99 to the median. A central leader that pauses for 30 ms in every 400 hands over, and the nearest region's median doubles.
