# Whoever leads is slowed, anew every second

The target is the full 40,000 commands a second with a p99 under 250 ms. The first release missed it: 96% saved, with a p50 of 439 ms.
[Spare connections](#spare-connections) met it, under the same model of the network.

## Half of the time, two voters are slow
When a `slow` ends, the bytes that are on their way keep their whole delay, and the stream behind them waits. The last
victim is so out of reach for 500 ms into the next victim's second, and no quorum exists meanwhile.

Commit 7ae312f changed the lab so that such bytes arrive within one and a half round trips, as TCP's fast retransmit would
have them. It came after the miss, an independent review found it less strict than what it replaced, and 0046162 reverts it.
**The figures of the next two sections were taken under that more lenient model.** They show what each change to Tally did, and are not results
of the scenario. At 40,000 commands/s that model gave every command saved, a p50 of 55 ms and a p99 of 426 ms (062af31), which
misses the target too. The pairs are single runs at 4,000 commands/s, side by side, with a load average near 90.

## The next quorum needs the voter that was just slow
It lacks the last 500 ms of the old leader's lane, whose link is now the slow one. It got them from the third voter's
feed, after four round trips of dialling, and could pick the slow voter as its source.

| option (lenient model) | p99 | longest gap |
|---|---|---|
| Dial the feed when behind (83d9b57) | 761 ms | 531 ms |
| Keep feed connections ready, and stream from both voters at first (not committed) | 586 ms | 459 ms |

The second was dropped for a change in consensus that needs no connection: a stalled voter tells the last second again
over the voters' own link. With it the longest gap was 199 and 246 ms in the pair below.

## Clients remembered the last fault
A client leaves a voter that owes a pong for twice its slowest recent one. After one slow second that was up to two
seconds, so the voter's next fault went unnoticed, and its late receipts had raised the delay of hedges as well.

| option (lenient model) | p99 | slowest |
|---|---|---|
| Learn from every pong and receipt | 379 ms | 512 ms |
| **Learn nothing from a voter while it is benched** | 261 ms | 351 ms |

## Spare connections
The delayed bytes block one connection, not the link. Options, reasoned about only but for the last:

- **Dial afresh.** Three round trips before the first byte, 84 ms between b and c, and a dial begun during the fault is stuck too.
- **Probe many connections in turn.** Each probe blocks its connection for 500 ms, so it takes dozens.
- **Name no leader while the lead keeps being attacked.** The lab would go on slowing the last one, so this would pass without helping anybody.
- **Keep two connections idle, and try one only when it is needed.** Built. Clients need none: the third voter is always healthy.

That alone was not enough, since the healed voter is 20 MB behind. One run for each step of `slow-leader.json` cut to 13 s, at 40,000
commands/s with one learner and the data in memory, on a 32-core VM that had other work on eight of its cores:

| step | p99 | longest gap |
|---|---|---|
| Spare connections; the batches go along with the retold slots | 614 | 484 |
| No batch is resent twice in a round trip, and a large lane is trimmed gradually, where it used to drop to 250 ms at 64 MB | 600 | 486 |
| A connection is not tried again before its delayed bytes can have arrived | 440 | 364 |
| Each retold slot brings its certificate. With one at the end, the laggard signed every slot and walked a chain of 400 at each message | 282 | 224 |
| A backlog is hashed on four goroutines, and the healed voter, which knows the decision first, leads next | 533 | 479 |
| The same, and a voter whose links were both late keeps its spares. In the run above it had spent them in one second of ten | 196 | 183 |

We first raised the peer protocol's version for this, which would have broken the rolling upgrade. An old voter only closes an idle
connection after 5 s, and may then hedge needlessly. One new and two old voters passed the cut-down failover scenario.
