# Links over UDP, with a sliding-window code

## The problem
With real packets, 40,000 commands/s collapsed at 0.1% loss: CUBIC carries 2 MB/s over 28 ms there, and a link needs 14. BBR carried the load, at a p99 of 72 to 86 ms,
because every loss still holds an ordered stream for a round trip. At 10,000 packets a second on each of six links, some link is nearly always waiting.

## Options
First in a model of three voters at that rate. Figures are the p99 in ms until two signatures; the floor is 22.

| design | 0.1% | 1% | 1% in clumps of 8 | one flow stalled: slowest |
|---|---|---|---|---|
| one BBR connection | 227 | 274 | 308 | 459 |
| that, with a copy through the third voter | 164 | 192 | 582 | 75 |
| two BBR connections, all sent twice | 46 | 70 | 112 | 105 |
| 64 CUBIC connections with parity | 31 | 69 | 89 | 34 |
| quic-go | collapses | collapses | | 363 |
| kcp-go with parity, which floods a capped link sixfold | 25 | 26 | 72 | 229 |
| UDP, resending only | 65 | 80 | 75 | 35 |
| UDP, Reed-Solomon groups of 4+1 closed every 2 ms | 25 | 26 | 63 | 30 |

Groups fail on clumps: a clump takes more than its group's parity, while the next groups' parity is wasted. Longer groups or interleaving
would delay every single loss by the group's length. In a sliding-window code each repair covers the recent past, so one loss is mended by
the next repair, and a clump of *n* by the next *n*. The wait grows with the damage, and nothing needs tuning to the kind of loss.

How far back should a repair reach? In the simulator, at 14 MB/s over 22 ms with 25% parity, for 40 s. Cells are the p99 and the slowest of a message's delay beyond the path's, in ms.

| span | symbols summed | 1% | 0.1% in clumps | 1% in clumps | a flow stalled for 200 ms each second |
|---|---|---|---|---|---|
| 32 | 32 | 1.0, 2.9 | 11.6, 50 | 24.3, 50 | 23.9, 50 |
| 64 | 64 | 1.0, 2.9 | 1.0, 27 | 20.3, 47 | 5.4, 26 |
| 128 | 128 | 1.0, 2.9 | 1.0, 27 | 4.7, 27 | 3.6, 14 |
| 255 | 255 | 1.0, 2.9 | 1.0, 17 | 4.5, 18 | 3.6, 14 |
| 255: the newest 32, and a quarter of the rest | 88 | 1.0, 2.9 | 1.0, 17 | 4.9, 20 | 3.9, 12 |
| 255, all summed, 8 symbols to a turn in place of 12 | 255 | 1.0, 2.0 | 1.0, 17 | 5.2, 19 | 2.6, 7 |

## The decision
A span of 255 that sums the newest 24 and a quarter of the rest, with 8 symbols to a turn. The first version summed all, and switched between spans of 128 and 255 by whether it had seen a clump
("Add links over UDP with parity"). Its sums took 0.14 core a voter. Thinning did as well for a third of the work, and the switch could go. Shorter turns cost 18% more system calls.

Eight flows, not the prototype's five: a stalled flow then takes an eighth of the packets, which 25% parity covers with room to spare, and no flow is set apart for parity.
The third voter's path was not used. It doubles the bytes, and adds at least 12 ms on this map.

Fixed groups remain right for the feed, whose blocks are natural groups. So the two share only the field arithmetic, from klauspost/reedsolomon.

In the lab, at 40,000/s in memory on a quiet 32-core VM, p99 was then 28 ms at 0.1% and at 1% loss, and 29 and 32 with those losses in clumps, where the prototype's groups had given 47 to 49 and 63 to 68.
With stalled flows the slowest command took 37. Each is one run of 10 to 15 s. At 200,000/s and 0.1% loss, 7% went unsaved, for a reason that we have not found.

## Why the spare TCP connections stayed
We meant to delete them, and the core's rerouting with them. But a rolling upgrade needs the old protocol, and a voter behind a proxy must do as well under grey faults as before.
Carrying the link's packets inside TCP connections would have allowed it, at the price of encrypting twice and of two congestion controls on top of each other. We did not build that.
So UDP is a fourth path, chosen for each message, and rerouting acts only on the other three.

## Wrong guesses
- That UDP would cost latency on VMs whose network is a tunnel. Without loss, at 40,000/s, one run each gave a p50 and p99 of 18.9 and 34.9 on TCP, 17.3 and 32.8 on UDP without parity,
  and 18.1 and 34.7 with it. Parity stays on, since a stall gives no warning.
- That large packets are free. A repair is as long as its longest symbol, so with 32 KB packets one repair a millisecond would be twice the data. Symbols grow only with the rate.
