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

## Not done
Every learner of a herd that is cut off for over 1.5 s still reports to every voter, and those calls complete together when it returns. To let only some report would weaken the roll call.
