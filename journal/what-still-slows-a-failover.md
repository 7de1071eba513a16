# What still slows a failover, and a starved cluster

## Where a failover's slowest commands are
`failover.json`, cut to 41 s, ran twice on a calm machine of 32 cores, with each command's times kept. The cut raises the faults' share of the run.

| ms | p50 | p99 | p99.9 | the gap at the kill, the pause and the slow links |
|---|---|---|---|---|
| first | 33.5 | 45.7 | 101.5 | 25, 29, 42 |
| second | 33.3 | 44.2 | 71.4 | 28, 24, 26 |

Of the commands over 45 ms, 34 and 42% were in the three takeovers. Most others were sent while the voter that had been paused caught up, and fewer while the killed one did.
**We did not find why a catch-up slows the other two.** The lab carries that copy in the process that carries all links, which is our guess. The run that was to show the stages met a restless host.
The gap of 67 ms under a slow leader did not come back in these runs, or in three on shared cores. Its cause is still unknown.

## A failed leader's saved commands
The slowest commands were those that the leader had passed on. They were saved at once, and their resends waited for the new leader's lane only to learn that.

| option | verdict |
|---|---|
| Look each new command up in the id window | Not built. It costs every command a miss in the cache under the core's lock, and a request's commands are answered together. |
| **Hold the first expectations after a lull against the last 250 ms of entries** | Chosen. Those clients already tell the follower what to expect, and the entries are indexed only then. |

At 16,000 commands/s on twelve shared cores, one run each, the slowest command of each takeover went from 118, 110 and 116 ms to 91, 87 and 84. They are too few to move the p99.

## A fifth of each processor withheld
Like for like, 8 s each on twelve shared cores. These are indications.

| | p50 / p99, ms | voters' cores |
|---|---|---|
| Dragonboat with the ledger | 38 / 136 | 2.9 |
| Tally, two runs | 76 / 2% refused; 74 / 270 | 4.3 |
| with no garbage collection | 74 / 330 | 4.1 |
| with four threads in each process | 89 / 256 | 4.1 |
| over TCP | 63 / 3% refused | 3.3 |
| with 30 clients, not 3 | 79 / 284 | 4.2 |

**The target is missed, and nothing here fixed it.** We had suspected the collector's stops, hedges, and clients that leave their voter. No setting above mattered, runs with 3 and with 8 changes of term were alike, and each region's quickest commands mostly stayed near its floor.

An execution trace shows the multiplier. The kernel left a thread on a withheld processor for the whole turn, up to 100 ms, although others were idle. Such stops fell on whatever code was running, and no place stood out.
So each second of processor time on a command's way costs a quarter of a second in which all behind it wait. That way has two voters, the client and the lab's carrier, which alone stood for a third of the trace. Only less work on it will help.

## A lane that a starved peer paced
On separate machines, with eight learners, 108,584 commands were refused while the hosts withheld 35 to 48% from b and 50 to 60% from c. Both faltered, so the leader took up to 33,000 commands/s, and it sealed too: 100 to 137 MB/s out.
Both its links met losses and slowed to 30 to 70 MB/s. A lane then waits for either link, so that no voter is left behind for good, and the backlog was nearly always on the link to c.

A peer that falters is now left out of that while the other is receiving. We made the case on one machine, with links of 400 Mbit/s, 36,000 commands/s, and 30 and 60% withheld from b and c.

| one run each | before | after |
|---|---|---|
| refused, of 576,000 | 55,014 | 11,219 |
| mean wait for admission at a, ms | 169 | 59 |
| the largest backlog to c, MB | 2 | 71 |
| withheld by this machine's own host | 20% | 15% |

The restless host makes that weak evidence. The price is that c falls a second behind, which the log would wait for if b failed.
The rest of that run's median of 97 ms was two calls of a notary in turn, of 10 to 20 ms each, round trips of 30 to 50 ms, and the clients' way to the leader. Its calm seconds had a median of 41 to 48.
