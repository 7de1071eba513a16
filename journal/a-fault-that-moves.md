# Whoever leads is slowed, anew every second

`slow-leader.json` first saved 87% of its 40,000 commands a second, with a p50 of 879 ms (commit fab9174, a quiet 32-core
VM). There were three causes. The later figures are single runs at 4,000 commands/s on a 32-core VM with a load average
near 90; the two of each pair ran at the same time.

## The lab was wrong
When a `slow` ended, the lab still held the bytes on their way for their whole delay, and everything behind them. A fault
of one second so lasted one and a half, and half of the time two voters were slow, which no quorum survives. TCP resends
overtaken packets within a round trip, and since 7ae312f the lab does too. `"for": "1500ms"` brings back the overlap.

## The next quorum needs the voter that was just slow
It lacks the last 500 ms of the old leader's lane, whose link is now the slow one. It got them from the third voter's
feed, after four round trips of dialling, and could pick the slow voter as its source. The gap was up to 500 ms.

| option | p99 | longest gap |
|---|---|---|
| Dial the feed when behind (83d9b57) | 761 ms | 531 ms |
| Keep feed connections ready, and stream from both voters at first (not committed) | 586 ms | 459 ms |

The second was dropped for a change in consensus that needs no connection: a stalled voter tells the last second again
over the voters' own link. With it the longest gap was 199 and 246 ms in the pair below.

## Clients remembered the last fault
A client leaves a voter that owes a pong for twice its slowest recent one. After one slow second that was up to two
seconds, so the voter's next fault went unnoticed, and its late receipts had raised the delay of hedges as well.

| option | p99 | slowest |
|---|---|---|
| Learn from every pong and receipt | 379 ms | 512 ms |
| **Learn nothing from a voter while it is benched** | 261 ms | 351 ms |
