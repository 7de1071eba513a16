# One stalled connection should not move the lead

## Problem
On real networks one TCP connection now and then stalls for about 200 ms. When it was one of the leader's, the lead moved to c, the worst seat, for about a second.

The simulator showed it for a stall from a to b, but from a to c only once commands came 1.3 ms apart and not 1. A hedge proposed in a round trip's worth of slots
beyond those that it knew, counted at the fastest pace of cuts. So it overtook a healthy leader that cut a little more slowly.

## Options
In simulated time, on the usual triangle. Times are in milliseconds.

| option | result |
|---|---|
| c holds back its hedge until b reports the silence too | The slowest command at c after a real death goes from 96 to 104. It does nothing for a stall from a to b, since b cannot wait for c |
| A hedge against a silent leader goes only four slots ahead | It loses if the third voter hears the leader, and wins as soon as before if not. But without the feed the stalled voter's clients wait out the stall: 205 and 211 |
| That, and the third voter passes on each certified slot | 58 and 69, with no change of term. A link that stays cut one way costs b's clients 54 for a second, until the leader hands over |
| **That, and after 300 ms of silence a hedge goes as far as before** | the same, but the lasting cut moves the lead within 400 |

Neither part bears on safety. A voter may propose in any slots that it likes, and the third voter sends only what it already sent to a laggard: decisions and their certificates.

## On real processes
`steady.json` for 22 s, with one learner and the data in memory on a 32-core VM, and three one-way cuts. Three alternating runs each.

| | before (ef6db4d) | after |
|---|---|---|
| a to b for 200 ms: changes of term | 2, 2, 2 | none |
| its longest gap | 17.6, 16.4, 16.1 | 1.3, 1.5, 1.4 |
| p99 in the next 5 s | 31.5, 31.6, 31.5 | 34.1, 34.0, 34.1 |
| a to c for 200 ms: the slowest command | 204, 209, 206 | 56, 56, 55 |
| p99 in the next 5 s | 44.8, 46.2, 45.8 | 34.2, 33.9, 34.3 |
| a to b for 3 s: p99 in the next 5 s | 34.3, 31.8, 31.5 | 55.5, 55.6, 56.0 |
| the whole run's p99 | 43.0, 42.9, 43.0 | 34.0, 33.9, 34.3 |
| the whole run's p99.9 | 153, 153, 154 | 62, 60, 62 |

The price is a link that stays cut, whose far end now waits 300 ms longer for the lead to move. A nearly idle leader is still overtaken, since four slots are then a long time.

A real failure is found as soon as before. `failover.json` in memory had a p99 of 42.8, 42.5 and 42.7 before, and 43.0, 43.0 and 42.8 after; its longest gaps were
74.6, 74.3 and 74.1, and then 77.2, 77.6 and 74.7. In the first two runs after, the learners too used about a third more CPU, so we put their difference down to the machine.
