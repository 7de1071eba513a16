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
