# A herd that backs off

## The problem
400 learners on eight cores, with no load at all, stayed 10 s behind and dialled 1,300 times a second for as long as we watched. Each gets about 12 ms of a processor in a second, and waits up to a second for it.
Every timeout then fires, and nearly every remedy is a handshake.

| what dialled | now |
|---|---|
| A log that stood for 1.5 s was reported to all three voters. | Not while newer sealed blocks keep coming, for up to 10 s. The learner's own pauses do not count. |
| A learner over 3 s behind asked a voter and four neighbours for revocations every 5 s. | In a large roster it asks about every 30 s, and its neighbours only if no voter answers. One that relays entries from after its last answer asks as often as before. |
| Lifelines, detours, complaints and pings | Each wait has a slack, which doubles with each false alarm and decays by a quarter in 5 s. |
| A voter gave a probe 3 s, marked slow learners unreachable, and those then called all three voters. | While others are slow to answer, a probe has a handshake's whole time. |
| New learners became guests of the first few relays after 5 s. | They wait while the roster grows, for up to 30 s. |
| In an outage every link was replaced after 6 s. | While all are silent, one at a time is. |

A light log's blocks cost the same whatever they hold, so the sealer sends as few as four a second while the heads are slow. And a fifth of such a learner's time went on hashing the same facts twice for each state hash.

## Results
One run each of `quiet-herd.json` on eight cores of a shared machine.

| | before | after |
|---|---|---|
| all 400 are ready after | 81 s | 44 s |
| dials a second, just after that | 1,300 | 3 |
| after a hold of 9 s | the load never began | **not current after 70 s,** with 550 dials a second |

**So the herd settles after its start, and did not after a hold.** The voters kept changing the roster, which the learners were 40 s from reading, and so fed only half of the heads that those knew.
Learners also asked for revocations at the old rate, as their relayed blocks were seconds ahead of their logs. Both were changed afterwards, and blocks are kept longer for repairs. Those changes have not run with 400.

## A second round
We counted every dial and message by its kind, and profiled the starved learners. They had about 12 ms of a processor a second, and needed most of that to do nothing.

| cost | change |
|---|---|
| A learner that was cut off kept 28 dials waiting | [Six](bugs/herd-7.md) |
| Each reader of a lagging learner dialled it again every 1.5 s | [It backs off](bugs/herd-12.md) |
| The sealer sent its window again every 5 s | [Its back-off lasts](bugs/herd-10.md) |
| Go's monitor thread took a fifth to a third of a learner | The lab gives a herd a timer slack of 5 ms. This is no change to the product. |
| An idle learner had 55 timers a second | Fifteen more of them share their wake-ups. |
| Voters told each watcher of the log's growth 13 times a second | A voter sends 500 such messages a second in all. |
| A block came every third of the time that the heads took, which kept their queues full | One comes for each time that they queue, and as seldom as every 750 ms. A simulated herd then caught up in 9 s, and not 18. |
| A backlog's floor was 375 kB/s in `herd-one-machine` | It is 2.5 MB/s while the voters' latency allows. |

Each cell is one run. `herd-one-machine` ran for 55 s on a quiet 32-core VM, and lacked the second, third and fifth changes. `quiet-herd` ran on eight cores of a shared machine.

| | target | before | after |
|---|---|---|---|
| `herd-one-machine`: receipts' p99; after the release, ms | under 40 | 38.6; 53.3 | 37.4; 38.9 |
| Its median and its last learner are current after | 10 s | 42; 48 s | **25; 27 s** |
| `quiet-herd`: all are ready after | | 55 s | 15, 25 and 50 s |
| All are current after | 30 s | not in 45 s | **57 s; not in 75 s; cut off** |

"Before" already has the first change, without which the lab ran out of descriptors. **Both targets are missed.** In `herd-one-machine` the first entries of the backlog became readable 10 s after the release, and we did not find why.
`quiet-herd` drew level once, and only after its load had ended. Its second run showed the resending, and the third ran out of time before it could show the cure.
Stretching a learner's wait for the next block by the sealer's rest gained nothing in the simulation, and was not kept.

## Not done
Every learner of a herd that is cut off for over 1.5 s still reports to every voter, and those calls complete together when it returns. To let only some report would weaken the roll call.
