# Why Tally's sockets start on CUBIC, and when they move to BBR

## The problem
On a pool of VMs, commands stalled for 100 to 200 ms every 5 to 20 s. Syncs and timers were on time, and collecting garbage less often had not helped.

## How we found it
Beside each voter and each clients' machine ran a probe that shares nothing with Tally: a UDP echo to each voter every 10 ms, a real-time
timer on each core, a sync every 20 ms, and the kernel's counters. `ss -ti` was sampled about ten times a second. The stalls were of four kinds.

| kind | what showed it | whose |
|---|---|---|
| BBR's probe of the round trip, on a voter's link | UDP was on time. `ss` showed the link from b to a in that state at 10.37 s, and p99 was 122 ms at 10.2 to 10.4 s. | ours |
| the same on the pool's tunnel between two VMs | UDP between just those two took 80 ms. `ss` showed their tunnel in that state, with 442 KB queued. Two later stalls looked the same, but `ss` did not catch the state. | the pool's |
| one VM held up as a whole | UDP to and from it took 50 to 100 ms, with a slow sync and a late real-time timer. About one a minute among three voters. | the pool's, as far as we can tell: what sets it off is unknown |
| steal | up to 2.2 of a voter's cores, for minutes | the pool's |

These VMs have BBR as their default. When it has seen no new shortest round trip for ten seconds, it holds the connection to four packets
for 200 ms. A voter's link carries 14 MB/s and every command waits on it.

## The decision
Package `tcp` switches a socket from BBR to CUBIC, and leaves any other choice alone. In the next run no socket of ours was in that state,
and each stall over 100 ms showed in the UDP probe too. Reno is always allowed, but we did not fall back on it: it recovers too slowly from loss on a long link.
Telling operators to change the host's default would have left the stalls in for everyone who did not read that.

## Wrong guesses
- Retransmission. In the first runs every resent segment was a needless probe for loss, which the receiver reported as a duplicate.
- First touch of memory. It costs 9 µs a page here against 1.5, and was a third of a learner's CPU time, but the longest fault was 7 ms.
- The lab's proxy. It stalled nothing, but it added its delays to the pool's own 2 ms. The later runs use the pool's delays.

## Under loss
Those runs lost no packets. With 0.1% loss over 28 ms, CUBIC carries 2 MB/s, so a learner or a voter that was behind never caught up, and neither did one busy client in another region.

| option | for | against |
|---|---|---|
| BBR everywhere | one line | the pause above returns on clean paths, and it crowds out others on full links |
| Many CUBIC connections for each stream | needs nothing of the host | over twenty for 13 MB/s at 1%; each protocol must split and reorder its stream; it takes twenty shares of a full link |
| The voters' UDP link for clients too | no wait for a loss | clients' networks often block UDP, and a voter would keep a window for each of thousands |
| **Move a connection to BBR while losses without a queue hold it back** | every protocol gets it, in one place; clean and full paths are as before | the host must allow BBR |

Only the last was built. On 200 Mbit/s over 22 ms, one connection filled 95% without loss, 95% at 0.1% and 92% at 1%, the move included.
It looks at a socket only after 32 KB have been written, so thousands of light clients cost nothing. BBR is chosen anew every eight seconds, which is before its pause.
