# Congestion and loss in the feed

The stripes passed their first simulation of silent relays, and collapsed on the lab's narrow links. Each collapse had the same shape: something was late because
of a queue, and the remedy sent it again.

| what sent it again | seen as | rule now |
|---|---|---|
| Heads asked the sealer for chunks that were queued at a live parent | two simulated learners on links of 1.5 times the log: p99 457 ms, and rising; a herd took 10.1 s | A source that is still delivering earlier blocks is waited for. 13 ms, and 4.2 s |
| The first live blocks after a backlog met its queues with a live block's patience | the voter sent up to ten times the log for a second | Blocks count as backlog until the queues have drained. 3.0 s |
| The sealer sent everything again after 600 ms, at once and for ever | `narrow-links.json` never caught up | Only if the heads apply nothing, and with a wait that doubles |
| Learners took detours on 17 stripes at a time | the same | If a quarter of the stripes deliver late, all patience stretches to match. Dead sources never deliver, so they do not stretch it |
| Relays dropped chunks that had queued for 500 ms | holes for every learner | 2 s |

We were wrong that dropping stale chunks protects a link. The child needs those bytes anyway, and fetching them again costs more.

## Lost packets

The prototype needed four TCP connections for each parent. We built that as lanes, opened when a link's chunks came late, and also put the chunks on the voters' UDP link.
Both are in history, in "Try TCP lanes and the voters' UDP link for chunks under loss". Staleness p99 in ms, at 0.1% loss and 1,500-byte packets, one run each, the second row and the 68,000 on a busy machine:

| | one connection | TCP lanes | UDP link |
|---|---|---|---|
| CUBIC only; 2 learners 10 ms away, 40,000 commands/s | 68,000 | 31,600 | 32 |
| TCP moves to BBR under loss; 2 learners 30 ms away, 10,000 commands/s | 81 | 68 | 85 |

So the voters' link can carry the feed, and was the only thing that did until TCP connections learned to move to BBR. After that neither it nor the lanes gained enough to keep.
The link would also need a UDP port on every learner, and on a voter it would share a socket and a timer with consensus. One connection for each parent is left.
A host that refuses BBR to the node's user is as in the first row.

## A shallow buffer

The bursts do not survive it. With links of 1.5 times the log that queue for 5 ms, 22 learners got about a third of the log's rate. The UDP link did no better, though it was tried before the rules above.
We take it that most of a burst of twenty chunks is dropped, and each flow then waits for a timeout. We tried spreading a relay's chunks over a block's time, always and when its children asked.
That saved nothing, on a machine that was itself overloaded by the lab's packets, and on separate VMs it added 50 ms. It went in "Stop spreading a relay's bursts, and send a backlog faster".
Pacing packets, and not chunks, at a rate shared by all of a node's connections, came next, and [worked](pacing-the-feed.md). The lab's own network was also much at fault.
