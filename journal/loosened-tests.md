# Tests that had been loosened by e0dc65d7

A model listed them as inventory-54 to 75. Models made these changes, and another reviewed them.

| | what had happened | now |
|---|---|---|
| 54 | Two tests demand a fork where there are no notaries. | They stay, as the controls of the tests with notaries. That fork is [a limit](limits.md). |
| 55 | A search of histories that was cut short lost its stop. | Strict again, by a reading of both versions of its four tests. |
| 56 | A learner's memory snapshot may expose less. | [A limit](limits.md). The test demands true answers, and a refusal below a minimum index. |
| 57, 58, 59 | Open bugs had become limits, and two tests demanded a leak. | They are expected failures again: inventory-36, 37 and 59. |
| 60 | A wiped voter could be ready while others held last copies. | Strict again, and [the product is mended](bugs/inventory-60.md). |
| 61 | Holds from before version 4 answer to their index. | The test is as strict for later holds. The rest is the known issue porters-9. |
| 62 | Tests went with their features. | **Not restored.** No drill upgrades from the second release. |
| 63, 73 | The simulator's images and faults were narrowed. | It reverts to any moment. [Its other narrowings](bugs/inventory-73.md) are partly undone, and it has four new ones. |
| 64 | The checker's operator was taught `resume --notary`. | That seed passed three times without it. The step stays where a second notary has restarted too (forks-13). |
| 65 | P3 was judged for each kind of answer apart. | [Strict again](bugs/inventory-65.md). |
| 66 | `Fill` waited out any `ErrFull`. | It sends bursts that a client must hold, and takes `ErrFull` only once a burst is 100 ms old, as the manual allows. The form of 9981875a demanded a speed. |
| 67 | CI runs fewer packages at once. | Nine run at once, for ten at 9981875a, and three under the race detector, for five. That is on purpose: [CI should fail only for a bug](ci-that-fails-only-for-a-bug.md). The known issue K35 says so. |
| 68 | The bound on a learner's requests nearly tripled. | It is twice that of 9981875a, since a learner must now read back what it prunes. |
| 69 | Each kind of near miss had its own two minutes. | All share two minutes again. |
| 70 | Clusters without notaries had one test in the lab. | The test of skipped syncs runs without them too, and so does CI's lane `unnotarised` of the checker. That failed once on d98b0265: see [tails-1](bugs/tails-1.md). |
| 71 | The clerk's stories lacked successors and forgotten references. | They have both. **No clock is really slow.** |
| 72 | Successor drills read unproved answers, and checked no memo. | They count memos. Under rules 1, which give no statement, they still read unproved answers. |
| 74 | A dial and a `tally release` were dropped. | Both are back. |
| 75 | Two tests skipped on a stalled machine. | [They do not](bugs/inventory-75.md). |
