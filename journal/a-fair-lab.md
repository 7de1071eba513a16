# A lab that measures fairly, and judges what it can

## The problem
- The lab relayed a voter's calls to its notary. That stage took 1.9 ms through the proxy and 1.0 directly, and a receipt waited for up to three of them.
- Figures came with no word of the time that the host withheld, which moves them more than most changes do. The same build and scenario had a p99 of 99 to 117 ms
  with nothing withheld, and lost commands at 45% (1,200 clients at 25,000/s on twelve cores, with the leader killed).
- The comparison gave Tally 300 clients, learners and reads, and its peers three batchers and no state machine.
- [The run with 400 learners](where-the-time-goes.md) had no verdict, and reported a broken promise that had only not been read.

## Notaries
| option | verdict |
|---|---|
| A setting of the product for addresses that skip the proxy | No user has asked for it |
| A flag of the lab's build | Older builds, which are compared with, would refuse it |
| **A variable that only the lab's build reads; with real packets, a veth of their own** | Taken. An older build still pays for the proxy with streams, so compare on real packets, or each with its own lab |

A connection cannot be moved to the relay when a fault begins. So a scenario that isolates or slows a voter keeps the relay throughout, `failover` among them: the fault includes that link.

## Withholding one node's time
Spinning at real-time priority takes whole processors, and so cannot single out one node of several. A target is stopped by signals instead.
Its kernel would go on acknowledging, which a stopped VM does not, so with real packets none arrives before the turn ends. Dropping them would have tested loss instead.
Other faults excuse a learner's staleness while they last. This one does not, since staleness under it is the question.

## Judging
There were four causes of the missing verdict, and one of the false one.

| cause | now |
|---|---|
| A machine waited for a laggard for as long as it made progress, which was all the time there was | Catching up gets half of the time, and the audit half of the rest |
| Voters' and notaries' machines read the whole log, with no answers to judge by it | A machine with no clients reads as far as its learners answered |
| All read from voter a, and every machine with clients audited the same 50,000 balances | The current voters take stretches in turn, and the machines share the balances |
| A laggard's machine read from the laggard, or else from voter a | It reads from those of six other learners that have the entries |
| What was absent from a part of the log counted as absent from the log | The part is judged, and the rest is listed as not judged, with exit status 3 |

A profile of 800,000 entries gave 8 µs to serve one (the node reads and hashes its attachment), 2.5 to receive it and 2.4 to judge it. So four million take a learner's machine about 52 CPU s.
Our first plan had laggards' machines read from the voters. By that figure 48 of them would have needed 68 s of all the voters' cores.
Shipping each learner's answers to one judge would save the replays, but we estimate 400 KB for each learner, where a record now has 5 to 8 KB for 24 s, and the judge would need the log.

## Holds with no nft
The lab sends its table, set, chain and rule over netlink. A blackhole route is not silent, and a rule left behind by a killed lab would cut a machine off for good, so the table is owned by its socket.
The functions that make the lab's veths already encode netlink, so no library was added.

## Descriptors
3,600 clients had once used up 20,000. Through a kill, a pause, a slow link and an isolation at 15,000/s, the lab now peaked at 11,528, from 10,885 at rest, and held 89 once the clients were closed.
So the client leaks none. The likely cause was the second connections for late confirmations, which the lab has bounded since. We did not run the old build to confirm that.

## Far clients on timers: not taken
[The patch](a-fair-lab.far-clients.patch) puts a client's connections to other regions on the voter's loopback, with a timer each way, to spare the lab's carrier while a voter is down.
With 5,000 clients at 100,000/s, one run each, it had cut the median of the last seconds from 46, 42 and 178 ms to 29 to 59, with p99s of 264 and 1,040 against 304.
With 1,200 clients at 25,000/s on twelve cores the lab took 4.0 and 3.6 cores without it, and 3.6 and 3.1 with it, but the host withheld 6 to 45% of those runs, so they rank nothing.
It models neither congestion control nor any fault of the link, and so would take figures off real packets for a gain that is not shown. Try it again if the report's network lateness is what limits a crowd.

## Like for like
One run of 5 s each on twelve shared cores, at 40,000/s with data in memory, before tickets. These are indications.

| | p50 / p99, ms | nodes' cores | withheld by the host | with a fifth of each processor taken |
|---|---|---|---|---|
| Tally | 33 / 62 | 6.6, and 0.5 in notaries | 7.3% | 125 / 464, and 5% unsaved |
| Dragonboat | 28 / 41 | 4.0 | 1.3% | |
| Dragonboat with the ledger | 28 / 40 | 4.4 | 1.3% | 41 / 148 |
| hashicorp/raft with the ledger | 30 / 44 | 2.2 | 3.5% | |

A peer with the ledger runs only its step, with prefetching. It remembers no ids, hashes no entries, and returns no results. etcd and NATS take no state machine.
