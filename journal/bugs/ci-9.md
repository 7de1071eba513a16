# ci-9: a search for chance failures in the lanes beside `tests`

A model repeated these lanes on seven shared cores, from 755a68b5 to ca06da9d. It found no bug in the product, and one test with little room.

## `TestEveryAbuseAtOnceIsRefusedAndHurtsNobodyElse`, under the race detector

- **How it showed.** The honest user's read failed, since the voter did not finish a handshake in time. That was 1 of 8 runs, and it ran beside a compiler, a checker and a lab. It had [failed so before](../a-suite-that-passes-first-time.md).
- **Cause.** The user dials just as the last abuse begins. Under the detector that handshake took 1.9 to 4.3 s in four runs that passed, and the fourth in a row took 0.1 s at most. Without the detector eight took 6 to 22 ms.
  So the voter likely waits for processors while it works off the abusers' first calls. No profile was taken.
- **Change.** The lane `races` runs this test after the other packages, and not beside them. The test is unchanged. That gives it more room, and is no cure: the lane of disk faults still runs beside it, and a starved machine can still fail it.
- **Cost.** The lane takes 20 to 30 s longer.

## What else was repeated

| what | outcome |
|---|---|
| The lanes `checker` and `unnotarised` | 15 and 25 runs passed, with the checker stalled for up to 40 s. Five earlier ones ran out of time in their first recovery, at about 35 runnable threads a core, with the checker stalled for over 55 s. Starvation is their likely cause, and not a proved one. The failure of [tails-1](tails-1.md) did not return |
| The lab's race run | 19 passed. In at least six the power cut came before the swap had ended |
| The packages under the race detector | Each ran once, with that one failure and no race |
| The lane `knownbugs` | It ran once, and passed. Only a test that is marked `certain` can fail it by not showing its bug. Fourteen of those showed theirs in 300 of 300 runs, wardens-7 in 210 of 210, forks-13 in 21 of 21, and the new form of castellans-4 in 100 of 100 |
| Fuzzing | 58 targets passed 60,000 inputs each. `FuzzSpoiledObjects` is slow, and was stopped twice with no failure, the second time at 5,930. Six targets of code that had changed meanwhile passed again |
| `TestDeafStreamsHoldUpNoReceipt` | 9 of 9 passed under the detector, at about 15 to 60 runnable threads a core. By reading, a running voter gives the refusal that CI saw once it has lagged, or heard neither peer, for 3 s. That fits the alarms of that run. **Not reproduced,** and nothing was changed |
| `TestFollowsEveryVoterBeingReplaced` | 7 of 7 passed on those cores. **Not reproduced, and its cause is still not found** |

A model reviewer confirmed that the test is unchanged and still runs under the detector, though with less load beside it.
