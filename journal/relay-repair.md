# How the relay graph notices and repairs a fault

## Judging a parent
A relay may lie about anything but certificates. So a child uses only those: it compares how far log time has advanced with its own
monotonic clock. Heartbeats would catch a dead parent and miss one that withholds. A standby connection would save a handshake of about
30 ms, for twice the connections. Both were only reasoned about.

## What went wrong on the way
Each of these was found in the simulation or on real machines, and has a test or a figure.

| symptom | cause | cure |
|---|---|---|
| A withholding relay cost its subtree 1.9 s. | The whole subtree timed out together, and grandchildren moved to their grandparent: the culprit. | A node warns its children 100 ms before its patience ends, and they wait longer. |
| Still 1.1 to 1.9 s in 6 of 200 schedules. | The displaced culprit kept its reported weight, and displaced honest nodes onto itself. | The culprit's address is passed down, and an accused node displaces nobody. 600 schedules then stayed under 0.85 s. |
| Voters were asked 817 times in a stall of 2 s, with 1,000 learners. | Everyone was late, and everyone ended up at the top. | Only nodes whose parent is on time ask voters. Now 21. |
| 157 of 400 learners moved after an outage of all. | The first nodes to hear again took in the others. | A node that has just come back, or whose child has, turns late callers away. |
| A learner on a slow link never advanced. | It left each parent before the first block was whole. | Each move that does not help doubles the stay. |
| On 50 machines the graph was deeper after a catch-up. | Nodes that gained slowly counted as failing. | Failing means slipping further, or no gain for 700 ms. Doubling the gain required changed nothing in the simulation. |
| After a swap, the herd took 3.4 s to catch up, with 8 learners. | The retired voter's child asked a voter at random, and displaced its way down in mid catch-up. | It asks the new holder first. One learner of 43 then moved, and all were current after 2.0 s. |
| On one machine, p99 was 98 to 205 ms after a hold of 25 s. | In the simulation 400 cut-off learners had 1,137 handshakes pending, which all arrive at the release. | A node that nobody answers asks one at a time: 184 pending, and p99 40 ms in the next run. |

## One slot for each voter
Two would save less than one hop, and cost a voter another 40 MB/s. One is safe because its holder is displaced when its children
complain. In the simulation, withholding relays in all three slots cost under a second.

## Pacing a herd
We began with a floor of 25 MB/s for catch-up, and thought that the learners' number could not matter to a voter. It does when they share
its machine. With 400 there, a backlog of 13 MB had already been written into socket buffers during the outage, arrived at once, and
stalled the voters' syncs for 3.9 s. Now a silent child is sent nothing, and the floor is the log's own rate.

Letting the budget grow until latency rose was a mistake on a busy voter. With links capped at 1,200 Mbit/s it found the cap by queueing:
p99 after a release was 93 ms, and the herd was current in 1.7 s. Without the growth, and in smaller bursts, it is 55 ms and 4.4 s.

A voter that catches up asks up to three sources, and each counted all of the log's growth as free, on top of a floor of 60 MB/s. The two
that matter are then a bare quorum. On slow hosts p99 was then over 800 ms for seconds, probably because a voter's link was full. Each source now counts its own
share, from a floor of 20 MB/s that grows a third as fast. In one pair of runs on calmer hosts, 117,000 commands took over 50 ms
before and 89,000 after, and the catch-up took 6.5 and 7.4 s.

## What a deep graph needed
These came before the full-size runs. Each has a test, but none was timed alone.

| problem | change |
|---|---|
| When the voters were slow, every learner blamed its parent, and the graph grew to nine hops. Log time leaps when slow voters certify again, so every node seemed far ahead of the next. | A source counts as ahead only if it has held more for 150 ms, and lateness alone disqualifies nobody (c739368). |
| After one stall a voter misjudged the log's rate, and gathered for its longest, 70 ms, for good. | It gathers by size (ef9e187). |
| Each relay stored and applied a block before passing it on, so pauses that all learners take at one entry added up along a path. | It relays once the block is verified (7f0ea8f). |
| Parents were chosen without regard to distance. | A learner dials all that it is sent on to, and passes over one whose handshake takes twice as long as another's (87e52f9). |
| The two voters that served a third were a bare quorum, so they paced it, and it stayed out for 15 s. | It fetches the bulk from learners that they recommend (d22bd9b). On the pool it has since recovered in 6 to 11 s. |

The last opened a hole that the independent check found: a learner that called itself a voter and claimed a long log became the only source,
and the voter had 38,000 of 130,001 entries after 130 s. The role now comes from the peer's credential.
