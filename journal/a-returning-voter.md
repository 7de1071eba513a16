# A returning voter

## The problem
On separate, busy VMs, `kestrel` at 94735361 had two bad spells.

1. Around the restored voter's return, p99 was over 2.5 s for eight seconds, and 7,296 commands were refused.
2. A newcomer that was seated 0.45 s behind took 5.4 s to catch up.

The logs did not say whom a voter had fetched from. They do now, for each fetch or stream of 2,000 entries or more.

## A wrong guess: the catch-up began the overload
We laid the report's seconds beside the voter's log. Its stop at 67.9 s and its vote at 89.2 s show in both, so the two clocks agree.

| second | the restored voter | receipts a second | p50, ms | p99, ms |
|---|---|---|---|---|
| 72 to 76 | away | 40,000 | 81 to 117, over a floor of 30 | 120 to 261 |
| 77 | away | **24,524** | 262 | 2,680 |
| 78, 79 | listens from 78.3 s, and can fetch from 79.5 s | 38,000 | 182, 262 | 2,590, 2,940 |
| 80, 81 | fetches | 35,000 and 38,000 | 930, 147 | refusals |
| 82 to 84 | fetches | 46,000 | about 90 | refusals |
| 85 to 88 | still fetches, at about 170,000 entries a second | 40,000 | about 85 | 141 to 209 |

The bare quorum had a standing queue, and fell behind before the third voter asked for anything. It recovered while that one was still fetching.
So the catch-up may have deepened the overload, but did not begin it. What did is not known, and nothing below is shown to cure it.

## What a catch-up did cost the quorum
Each row has a test.

| cause | how we knew | the rule now |
|---|---|---|
| Every fetch began with the voters, and looked for learners meanwhile, over a second connection to each voter. What was then on its way was thrown away. | With a learner 100 ms away, the voters read 32,348 entries for a gap of 30,000, and the learner none. Now it is 0 and 30,000. | Voters serve only while no learner does. Their list of learners comes with their offer. |
| Learners were looked for once in a fetch. | A learner that answered 200 ms late was not used until the voters had failed. | The search goes on, twice a second. |
| The voter's own time counted against the learners' pace. | One pause of 1.25 s in applying sent it to the voters. | Only the wait for learners counts. |
| A fetch that did not halve the gap left up to 100,000 entries to one voter's stream. | By reading. Its test uses a new argument, so it was not run against the old code. | With learners, an eighth is enough. |
| Whenever the quorum stalled for about 20 ms, it sent its lanes to a voter that was seconds behind. | In simulated time, with one of the two paused for half of each 100 ms, 160 batches went to it beside 760 between them. Now none does. | A stalled voter sends them only to a peer that it can retell the rest. |
| A voter left the feed only once its lanes brought a slot first. On a full link the feed delays the lanes, and so stays ahead. | The new log line showed a voter streaming for 2.4 s after it was current. In simulated time, with lanes 150 ms late, it was still doing so when the test ended after 4.5 s. | It leaves half a second and three round trips after it is current. |
| A newcomer often streams from the voter that it replaces, which is nearest. That log ends at the swap, and the stream waited out 0.5 s of silence. | On the VMs the newcomer stood at the swap's index for a second, which tripled its gap. Its source there is inferred. | A stream ends with its source's seat. |

Holding back the lanes costs little when the laggard is needed after all. If the second voter then stops, the longest gap in simulated time is 129 ms, and was 132.

## Runs on one machine
The load was 2,500 commands a second, with 40 Mbit/s between voters and two learners. The host was starved: the lab's own network was 21 to 36 ms late at p99, and p99 was 0.2 to 1.5 s before any fault.
So only the bytes mean much. These runs lack the rule on leaving the feed, which they led to.

| | before | after |
|---|---|---|
| a is away for 8 s: MB sent by b and c together | 184, 191 | 147, 151 |
| commands refused in those runs | 869, 1,493 | 193, **5,425** |
| their worst second with a p99, in s | 4.0, 2.9 | **10.3, 7.6** |
| c is killed for 0.5 s: from its start until it first votes | 7.8 s | 1.3 s |

In all four runs of the first row, p99 was over 1.5 s for commands sent in the second before the voter returned.

One more pair had every rule, and a calmer host, with the lab's network 3 ms late. All commands were saved.

| | before | after |
|---|---|---|
| b is cut off for 0.6 s: recovered after | 0.92 s | 0.45 s |
| c is killed for 0.5 s: from its start until it votes | 1.11 s | 0.60 s |
| a is away for 8 s: the same | 1.14 s | **1.71 s** |
| p99 of that run | 83 ms | 83 ms |
| MB sent by the three voters in it | 252 | **255** |

So a long absence gained nothing there. The learners had given a its 22,450 entries after 0.7 s. It then streamed from b at hardly more than the log's rate, probably for lack of room beside b's lane.

## Options not taken
| option | why not |
|---|---|
| Never ask the voters while learners are listed | Learners may be cut off, as in `kestrel`, and the quorum may need this voter. Silent learners get a quarter of the gap's log time, and about a second at most. |
| Lower the voters' floor of 20 MB/s | It does fill a link of 200 Mbit/s. But with no learners it is what ends the time without a spare, and this host could not measure that trade. |
| Send no lanes to a peer that is connected but silent | A starting voter was silent for 1.1 s. But a peer whose own messages are lost needs them. |

## What is left
- Applying ran at 170,000 to 240,000 entries a second on the VMs, after 1.1 s of starting. Being back in 5 s from 900,000 behind needs about 270,000. Whether the link or the processor set that rate is not known.
- The last half second to a second of a catch-up still crosses twice, by the feed and by the lanes, and over one link. Streaming it from a learner is the next thing to try.
- None of this has run on separate machines.
