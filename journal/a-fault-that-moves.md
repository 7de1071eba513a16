# Whoever leads is slowed, anew every second

The target is the full 40,000 commands a second with a p99 under 250 ms. **It is missed.** `slow-leader.json`, one run each
on a 32-core VM; every check held in both:

| commit | saved | p50 | p99 | longest gap |
|---|---|---|---|---|
| fab9174, machine quiet | 87% | 879 ms | none | 510 ms |
| 0046162, with both changes below, load average near 100 | 94% | 554 ms | none | 782 ms |

The unsaved commands are why there is no p99.

## Half of the time, two voters are slow
When a `slow` ends, the bytes that are on their way keep their whole delay, and the stream behind them waits. The last
victim is so out of reach for 500 ms into the next victim's second, and no quorum exists meanwhile.

Commit 7ae312f changed the lab so that such bytes arrive within one and a half round trips, as TCP's fast retransmit would
have them. It came after the miss, an independent review found it less strict than what it replaced, and 0046162 reverts it.
**All figures below were taken under that more lenient model.** They show what each change to Tally did, and are not results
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
