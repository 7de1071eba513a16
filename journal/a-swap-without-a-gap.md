# A swap without a gap

## The problem
On separate VMs at 40,000 commands/s, the four seconds after a swap had a p99 of 500 to 1,600 ms, and a bare UDP probe between the voters rose from 22 to 90 ms.
The swap came just after a herd's release, so our first guess was the learners' catch-up. But a release alone did not move p99, and the feed sent only 1.5 MB/s during the spike.

The newcomer's log showed it: `voting`, then 100 ms later `catching-up` at the same size, for 1.3 s. The staying voters dialled it only once the membership had changed,
and a link with no connection drops its messages. So every newcomer missed the first slots of its own term and went to the feed for them. Its peers' uplinks then carried
their lanes, its catch-up and its region's clients at once.

## Options
| option | verdict |
|---|---|
| Retell the missed slots when a new process is first heard | Slots that were open when the link came up are still missed, so it needs a timer. Not built |
| Queue messages while the first dial is under way | Nothing is lost, but it all arrives late, on a TCP connection in slow start. Not built |
| **Connect before the swap** | `tally replace` calls `PrepareSwap` on both staying voters, which open their links, UDP included. It changes nothing in the core |

## Numbers
One machine under other load, real packets, 20,000 commands/s, alternating:

| | before | after |
|---|---|---|
| the newcomer catches up by the feed for | 1.3, 1.7 s | never |
| `tally replace` until the seat votes | 1,536, 2,060 ms | 421, 386 ms |
| p99 of the next 5 s | 43, 75 ms | 46, 46 ms |

On 44 VMs, in one run each, the worst second after the swap went from 841 to 219 ms.
