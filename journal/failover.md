# Where a failover's milliseconds went

`failover.json` with its data in memory had a p99 of 63 ms, and 75, 73 and 102 in the 5 s after its faults. We traced a cut-down
copy (21 s, 40,000 commands/s, one learner) on a 32-core VM: every hedge with its cause, every change of term, every client's move,
and each region's latency in slices of 20 ms. Each figure below is from one such run.

The takeover itself was already at the protocol's floor: 18 ms of silence, three steps and an exchange of signatures. So was the
45 ms that a's clients wait while they go through b. The rest was five mistakes of judgement.

| finding | before | change | after |
|---|---|---|---|
| The margin of silence had grown to 33 to 65 ms before each fault. It learnt from any one silence: a follower's, a returning voter's, or the observer's own pause | slowest command 177 ms | It is kept for each seat, and counts only a repeated silence during which the third voter was heard | 117 ms |
| A voter that came back from a pause or a slow link found its own batches late, and hedged against a healthy leader | a needless change of term | Lateness starts afresh while it is behind, and when its links recover | none |
| A voter that woke up took the old messages in its sockets for proof that it was current. Its first pong was slow, so clients took it off the bench as "no nearer", and the second pong made it their home with no trial. Its return also made another seat look better, and b hedged twice | 202 ms in the full scenario | It waits for an echo of something that it sent after waking. Such a voter goes back on the client's bench. Only a leader whose link or disk got worse is hedged against | 77 ms |
| With the link from a to b cut, b fetched a's lane through c one slot for each round trip: the first waiting message lowered what it asked for | 226 ms | It asks for all that c has offered, and for the lane to be passed on as soon as a is silent | 88 ms |
| SIGTERM was as bad as a kill | 99 ms | The voter hands over the lead, refuses new commands and finishes its own | 50 ms |

## A return that shakes a shared disk
On disk, a voter's return cost as much as its death. Its catch-up is paced, but when the feed reached the oldest of the batches that had
come directly, it journaled a second's worth, 41 MB, in one sync of 162 ms. The other voters' syncs on that disk took 35 ms meanwhile.
One run each of 24 s, with a kill and a pause of 6 s:

| | p99 | slowest command at the return after the kill, and after the pause |
|---|---|---|
| before | 58.9 | 110, 62 |
| a voter that is far behind keeps only the last moment's batches | 58.0 | 124, 89 |
| **and it syncs what the feed brings as it comes** | 53.7 | 85, 59 |

At first any laggard that had asked for the feed dropped its batches. One behind a slow link gets nothing from the feed in time, and a run of
`slow-leader.json` then had a p99 of 594. With two slowdowns made to overlap by 10 ms, p99 was 353, and 192 once only a voter that the feed really supplies drops them.

On a disk that all eleven nodes share the target is still missed. One full run had a p99 of 129: 49 to 59 in most seconds while a was away,
and up to 331 in the last seven, with no fault in force. That run had 13 changes of term, where its faults call for 7.

## Wrong guesses
- We expected a kill to be noticed at once, by the closed connections. In each trace the 18 ms of silence ran out first.
- The margin first faded in steps and was raised only by a longer silence. A leader that paused for 30 ms every 400 ms then lost the
  lead every two seconds or so. The simulator found that; a silence nearly as long now confirms the old one.
- Keeping waiting messages for longer on very slow links did not speed up the recovery described last, and was taken out.

## Receipts from the follower
While a is down, its clients can have their receipts from c, which holds the certificate first: 31 ms against 40. We first left that out, since the
target seemed within reach without it. It was not: see [the detour](the-detour.md).

## A voter that could never catch up
The lab's own test once failed on an overloaded machine, with no voter admitted a minute after a power cut. Seven labs on one core
showed a cause that leaves the same marks: round trips of over 500 ms, and a voter that stayed a few slots behind for good. The feed allowed 2 s
for the four round trips of opening a source, and 500 ms for a stream's first frame. With links of 700 ms and no starvation the cluster never
resumed. Every third fruitless search now waits 8 s, a stream's patience grows by the time that its opening took, and that run resumes after 15 s.
