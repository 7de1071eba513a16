# A voter votes while its applying lags

## Problem
[On separate machines](where-the-time-goes.md) a spare on a starved host applied about as fast as the log grew. It fell behind after its swap, and when another voter was stopped the log stood for 18 s.

A vote needs the batches, the id window and a sync, and nothing of the state machine. But the core waited once 64 MiB of certified blocks did, which is 1.5 s at 40,000 commands/s.
The voter then fell behind its peers' lanes, turned to the feed, and could vote again only once it had applied everything.

## Options
| option | verdict |
|---|---|
| **Let the blocks wait in memory, up to an eighth of it or 2 GiB** | Chosen. They are in the journal already, which is released only behind the applying, so a crash loses none and no format changes. |
| Keep only their places in the journal | Not built. A start reads the whole journal into memory, so that would be the bound anyway. |
| Slow the log to its slowest voter | Not built. One starved host would then set everybody's latency. |
| Let the core jump to the log's end, with only the ids of the gap | Built [later](voting-over-a-gap.md). |

Our first version let any voter use that room. That is wrong when two are slow: the log would run a minute ahead of the second voter's results, and every confirmed read with it.
So each status says whether its voter is behind. A queue grows only while no peer is, and for at most 30 s in which a peer is away. Otherwise it holds its length, and the log goes at the pace of the applying. That needs rules 6.

A voter that is behind leaves commands to a peer that is not. It also leaves the feed alone, which would only bring the waiting blocks again.
A start used to keep at most 16,384 of its journal's certificates, and now keeps all.

## Figures
One machine, twelve shared cores, 20,000 commands/s, and one run each, so these are indications. Voter b was made to apply 11,000 entries a second, and voter a was killed at 13 s for 7 s.

| | before | the larger queue | and slower polling |
|---|---|---|---|
| the longest gap, ms | 7,681, until a was back | 588 | 134 |
| p99 in each second while a was away, ms | none saved | 80 to 941 | 69 to 112 |
| commands refused | 4,581 | 15,653 | 0 |

With the larger queue alone, half of voter c's processor time went to `ProveResult`. Results were 10 s late, and each command that waited for its confirmation polled every 50 ms. The Go client now doubles that pause, up to a second.

## A spare that only just keeps up
Each voter and spare measures the share of its time that applying needs, at the log's own pace. `tally replace` refuses a spare that needs over half, and half as much again as the busiest voter.
It seats any spare if the outgoing voter does not vote. A trial, in which the spare is held back and must catch up, would measure the same and delay each swap by half a second.

## Not solved
- **Results are confirmed no sooner than the second voter applies.** In that run they were 10 s old while a was away.
- **A voter that has missed messages still needs the feed,** and so must first apply all that waits. Its peers withhold their lanes once it is half a second behind them in voting.
- **A restored voter still copies the log before it votes.** On separate machines one fetched two million entries in 21 s, at the 100 MB/s of its link, and spent half of that waiting for its sources. It voted 50 ms after it was level. To vote sooner it would have to sign on top of a gap, with just the ids from it.
  That seems safe, since it is no worse than not voting. But a start, the notary's reach, the vetoes and a successor all take a journal to continue its log, and each would need a new argument.
