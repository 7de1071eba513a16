# Pacing the feed

Two scenarios collapsed: `lossy-learners` (30 ms, 0.1% loss, full rate) had a staleness p99 of 26 s, and `shallow-buffers` (links of 1.5 times the log that queue
for 5 ms) was never current. `narrow-links` had 711 ms. We traced every node twice a second: its repairs, its detours, and `TCP_INFO` of its links.
Times are staleness in ms. Unless stated, each figure is one run of 8 to 10 s with 20 learners, on 18 cores of a busy machine.

## Much of it was the lab

- On 18 cores one thread carried all the learners' packets, and ran 90 to 115 ms late. With one for every four learners, the same build went from never current to a p99 of 372.
  Paced connections send small frames, so at the full rate four were still too many (65 to 141 ms late on a quiet VM). It is now one for every two.
- Workers share a learner's cap, and a late one's packets were judged by their own time, as if the queue were that much longer.
- With as many losses a second on each link, the tail follows the load on the processors: p99 is 75 at 10,000 commands/s and 0.4%, and about 200 at 20,000 and 0.2%, where 16 of the 18 cores are busy.

## Short queues

A relay's twenty connections each carry 0.5 MB/s, and none sees a reason to slow down. But they get their chunks at the same moment: 160 KB into a queue of 65 KB.
So the rate has to belong to the node. It is unlimited until 2% of the node's packets are lost, and then follows the losses.

| who spaces the packets | p50 / p99 | lost |
|---|---|---|
| the process, in writes of 8 KB, with CUBIC | 347 / 762 | 3 to 4%, at any rate |
| the same, with BBR under loss | 193 / 372 | 1.5% |
| the kernel (`SO_MAX_PACING_RATE`), each link with a share | 94 / 296 | 1% |
| that, with `TCP_RTO_MIN_US` at 20 ms | 99 / 257 | 1% |

Spacing whole chunks smooths the uplink, but twenty parents' chunks still collide at each child. The kernel sends two packets at a time, and needs no timer of ours, so it stayed.
The shorter timeout went: it needs Linux 6.15, and resent up to 3% of the packets for nothing on a busy machine. The second row's code was never committed.

What went wrong on the way:

- Needless resends on an idle log set the limit to its floor just before the load began, and cost 2.6 s. Only busy links count now, less the resends that proved needless.
- Equal shares made a range of 256 KB block its link for 400 ms while nineteen others idled, and a herd took 10.3 s. Half of the rate now goes by what each link has queued: 5.3 s.
- Every parent served its children in the order in which they had called, so each child got all its chunks at once. Each stripe now has its own order, with the relays first.

## Lost packets

CUBIC carries 1.9 MB/s there, and a stripe needs 2.5. A connection moved to BBR only while its round trip was within 4 ms of its best, and went back after a second above that.
A busy host is always above that, so it returned to CUBIC for good. A stripe never fills its path, and its node now has a brake of its own, so for stripes that condition is gone.

| at 20,000 commands/s and 0.2% | p50 / p99 |
|---|---|
| BBR after a loss | 78 / 253 |
| BBR from the first byte | 84 / 377 |
| BBR after a loss, started afresh when it holds bytes back | 70 / 266; 67 / 197 |
| that, and afresh each second | 59 / 210 |

A loss makes the stream wait, BBR takes that for the path's limit, and from then on it paces at the stream's own rate, which never clears the wait. Starting it afresh triples the pace.
It is not done for a link that queues or loses 2%. A wider receive buffer ended the 1 to 3% of the time that the window was shut. BBR from the first byte costs timers on every clean link, and gained nothing.

## The start of a load

The sealer ran ahead by what the heads had lately applied, which after an idle spell is nothing. So every load began with a backlog of one to two seconds, and on a narrow link that outlasted
the warm-up. That was much of the 711. Live blocks now go until the oldest is 300 ms overdue. A backlog is spaced evenly, since the heads' reports open its window in steps.

## The end of an outage

At 326 learners nothing moved for 0.9 s after a hold of 1.3 s. TCP resends after about 0.4, 0.9, 1.8 and 3.5 s, and a packet from the other end does not hurry it. `TCP_RTO_MAX_MS` cannot go under a second.
So a starved learner knocks with new connections, and replaces the old ones when one gets through. That loses what was queued on them, so the sealer goes back to what the heads have applied.
It first waits 250 ms, or it would send into a forest that is half open. We first made it wait after every silence, and the simulator showed each start 250 ms later.

On separate VMs, with eight learners at the full rate, a herd was then current after 1.7 s. But with a swap inside the hold it took 11.3 s, gaining 8 MB/s. The new voter had taken over the sealing,
and as a candidate it had learnt a usual latency of zero, so its budget took any latency for doubled. Its first half second now stands for the usual. That fix is tested, but was not run there.

## What the simulator found once its sealer was the real one

| seen | cause | rule now |
|---|---|---|
| After a hold, a voter sent 210 MB in 100 ms | The queued blocks came at once, and each head asked for their other chunks after 20 ms | A block that was held up gets a third of its delay as patience |
| A learner on 1.15 times the log lagged by 5.8 s | It took new parents for late, because of its own queue, and the hole's repair yielded to that same queue | Its queue counts; it drops parity at 200 ms; ranges keep a third of the log's rate |
| With 10,000 learners under churn the sealer sent 2.19 times the log | Returning learners asked whoever answered first, and a voter's ranges outran the stripes for good | Parents get 500 ms to answer, and an outrun block shows that the stripes flow |

## Where it stands

A quiet 32-core VM, the scenarios as they are. Every check held. None of these has run on separate machines.

| scenario | staleness p50 / p99 | notes |
|---|---|---|
| `narrow-links` | 44 / 97 | current 4.0 s after the release |
| that, with 5% lying, paused and killed in turn, and then a voter paused | 46 / 84 | the killed ones took 12 s to be current, with ranges at a quarter of the log's rate |
| `shallow-buffers` | 65 / 147 | |
| `lossy-learners`, the old feed, a worker for four learners | 2,340 / 7,610 | rising throughout |
| the new feed, a worker for four | 1,330 / 4,740; 79 / 367; 856 / 4,360 | the lab's network was 65 to 141 ms late at p99 |
| the new feed, a worker for two | 97 / 537; 89 / 410; 80 / 437 | 4 ms late. The target is 200 |

In the last row the run takes 27 of the 32 processors, and the learners have the lowest priority. In the traces single learners stall while the others do not, so we take the tail for the machine's. That is not proved.
