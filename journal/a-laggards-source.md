# Where a lagging voter gets the log

## Problem
A power cut near a swap stalled the cluster for good in 9 runs of 30, and the simulator had never stalled. It fetched from any machine that was ahead, which no real voter can.

| stall | cause |
|---|---|
| `scenarios/retired-neighbour.json` | One voter led by under 100 ms of log time. The others shunned only their last source, and alternated between two nearer ones that had nothing. |
| `scenarios/candidate-ahead.json` | A candidate held a certificate that all three voters had lost. They believed its claim, so they counted as lagging and never hedged, and they did not know its address. |

## Options
| option | why not |
|---|---|
| Put term and slot in the offer | The first release decodes offers strictly, and a false offer could still hold a voter for ever. |
| Count each source's failures, and take the least | A source that appears late has the lowest count, and is then tried alone for as long as the others have failed. |
| Give the candidate's address to the voters | The voters do not need that certificate: they hold the votes, and decide the slot again. And any holder of a voter's credential could still stop them with one claim. It was [added later](a-million-seeds.md), for a certificate without which they have no quorum. |

## Decision
While a voter gains nothing, each source that answers gets one turn, the promising ones first. A source that has had its turn cannot end a search early. That is
`internal/feed/source`, which has no I/O, and the simulator runs it with only the addresses that a voter would know. Voters ignore the status of anybody without a seat.

`tools/repeat-recoveries.sh` then recovered in 200 of 200 runs of each scenario, and of a power cut 0 to 1,000 ms after a swap was asked for, on a 32-core VM with a load average over 100.

## Later runs

Each run allows 5 s for the recovery. All were on one 32-core VM at a load of 200 to 380.

| commit | where | recovered in time |
|---|---|---|
| ff843ae | 6 side by side, on 14 busy cores | 30 of 30 of each |
| 65f2730 | 16 side by side, on those cores, then busier | **248 of 391**, when we stopped it |
| 65f2730 | 36 side by side, on 18 cores at raised priority | 200 of 200 of each |

The second row is a miss, and its cause is starvation: in the failed runs the lab's own network was late by 82 ms at p99, in the median. Most ran out of time inside `tally replace`.
To tell slow from stalled, 30 of them were played on two busy cores with 90 s to recover. All did, after gaps of 3.5 to 8.6 s, and all 143 passed within 5 s on the cores of the third row.
No check found a fork or a lost entry, but in 18 of the failed runs the log could not be read back in time to be judged. The limit stays at 5 s.
