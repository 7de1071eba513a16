# A starved voter votes before it serves its clients

## Problem
[With 400 learners](four-hundred-learners.md) the log stood for 13 s, while the quorum needed a voter whose host withheld 64% of its time. It had 2,511 connections, and no profile was taken.
We guessed that the handshakes of learners, who report as witnesses when the log stands, kept it stalled.

## What the profile showed
**The stall needs no herd of learners.** `scenarios/starved-in-a-crowd.json` has two learners and 1,000 clients. Voter c gets a fifth of two cores, and a is killed. In one of four runs of this kind the log stood for 13.4 s. In the others it stood for 2 to 3 s at a time, and saved 3,000 to 11,000 of the 20,000 commands a second.

| c's processor time | a collapse, in 14 s | the same run before it | the standstill |
|---|---|---|---|
| Responses to streams: receipts, pongs and credit | 38% | 21% | about 7% |
| Handshakes | 11% | 9% | 28% |
| Reading clients' commands and calls, and answering the calls | about 14% | about 12% | about 11% |

Each profile has only 200 to 250 samples. Over a third of the responses' time went on loading tiles that had left the cache.

The work feeds itself. Late receipts make clients ping, race and move their commands. A late confirmation opens a second connection to each voter, which may explain 1,000 of the 1,400 connections that the real voter gained.
Go runs goroutines in order of arrival, so each of a vote's hand-overs waits behind that work: we saw up to 346 goroutines ready to run. The existing limits go by `GOMAXPROCS` and fixed costs, and so know nothing of a host that withholds time.

## Options
| option | verdict |
|---|---|
| Fewer or later calls from witnesses | Not built. Safety needs their word, and the stall comes without them. |
| A quarter of the threads for clients | Not built. At a peak, clients are most of a healthy voter's work. It would need a comparison with the other voters, and a dead peer's figures are stale. |
| A starved voter gives no credit | Not built. Pings, reads and handshakes would remain, and all three may be starved. |
| `runtime.Gosched` before each piece of work | Not built. Go looks at the network only when nothing is ready, or after 10 ms, so a vote that has arrived would still wait. |
| **Clients' work waits for an idle thread** | Chosen. A sleep of no length on a timerfd ends only when Go looks at the network, which makes it an idle priority with a floor. |

It applies only while the voter's waits for a processor are long and it has 128 streams. Otherwise it costs an atomic load. [The protocols](../spec/network-protocols.md#limits-on-connections) have the numbers.

The first try gave each kind of work turns of 1 ms. The last 16 s of a run saved 221,000 commands where they had saved 63,000, but c's responses waited for up to 12 s, and its clients dialled 6,700 times. So responses now get 5 ms, and handshakes go one at a time.

## Figures
Three runs of each build, in turn, on a quiet 32-core VM.

| | before | after |
|---|---|---|
| `starved-in-a-crowd` with `--voter-cores 2`: saved a second, of 20,000 | 9,990; 14,148; 14,814 | **17,630; 17,787; 18,786** |
| refused, of 599,343 | 213,317; 144,441; 122,805 | **56,423; 21,340; 17,261** |
| the median receipt, s | 17.8; 5.4; 5.2 | 2.0; 2.0; 1.7 |
| the longest gap, s | 2.0; 1.3; 1.3 | 1.2; 1.3; 1.3 |
| No fault, 80,000/s offered and one core for each voter: saved a second | 51,455; 62,668; 63,625 | 62,370; 58,015; 56,258 |
| the median receipt there, s | 1.7; 1.0; 0.7 | 0.5; 0.8; 1.7 |

**Neither build had a long standstill there, so these runs do not show that the rule ends one.** When all voters are saturated it may cost something: the median rate is 7% lower, though the ranges overlap.

The next runs were on cores that other jobs shared, so c got from 4 to 12 s of processor time, and the lab's network was up to 0.5 s late. They are indications only. The third run of the new build had no run of the old one beside it.

| `starved-in-a-crowd`, with `--voter-cores 2` | before | after |
|---|---|---|
| c's processor time, s | 4.4; 6.0; 10.4 | 6.0; 12.2; 9.9 |
| saved a second | 3,363; 2,830; 11,490 | 5,662; 14,003; 9,191 |
| the longest gap, s | 13.4; 2.6; 2.1 | 2.0; 0.9; 1.1 |
| refused | 139,185; 284,587; 210,086 | 292,495; 152,682; 289,672 |

Here the gaps were shorter in each run, but no fewer commands were refused.

Two more runs of the new build were cut off by our time limit, and have no report. In one, the backlog had not drained a minute after the load. The voters were then half idle and all links were slow, so we infer that the lab's own process lacked time.

On those cores, with no fault, one core for each voter and 50,000 commands/s offered, the old build saved 40,900 and 27,200 a second, and the new one 18,600 and 44,100. Each figure follows the processor time that the voters got, so that shows neither a loss nor its absence.

## Not solved
- **Witnesses and the feed do not give way.** Each standstill of a second still brings a handshake from every learner. That was not profiled, since 400 learners did not get through their start on our cores.
- **Clients that hear nothing for 3 s dial again.** The starved voter took 900 to 4,300 calls in a run, and 500 to 2,700 before. In the worst, handshakes still took a fifth of its time.
- **If other processes starve a voter, each turn costs a trip through the kernel's queue.** At 50 ms a trip, it would let in 20 clients a second. That was not run.
- **A flood of lookups.** Commands that have waited for over a minute are looked up, and in the run that did not end those took 76% of a voter's time. Only the reading of such calls gives way.
- Streams of commands over HTTP do not give way, and the restarted wait of [standstill-1](bugs/standstill-1.md) is as it was.

## Tests
`TestOnAStarvedNodeClientsHandshakesWaitAndNoWitnessOrVoterDoes`, `TestOnAStarvedNodeAClientsCallsGiveWayAndAVotersDoNot` and `TestOnlyOnAStarvedVoterDoClientsGetJustAShareOfOneThread` were seen to fail without the rule. Only the scenario shows its effect on the log.

## The calm case
b9b2d736 and f7ba299d, which has this rule, ran in turn on a quiet 32-core VM. The ranges overlap.

| p99, ms | before | after |
|---|---|---|
| `steady`, 15 s | 37.0, 33.9, 35.5 | 34.7, 34.7, 36.7 |
| `failover` | 47.4, 48.6, 47.8 | 45.4, 47.0, 51.0 |
