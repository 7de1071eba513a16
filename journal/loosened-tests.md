# Tests that had been loosened by e0dc65d7

A model listed them as inventory-54 to 75. Models made these changes, and another reviewed them.

| | what had happened | now |
|---|---|---|
| 54 | Two tests demand a fork where there are no notaries. | They stay, as the controls of the tests with notaries. That fork is [a limit](limits.md). |
| 56 | A learner's memory snapshot may expose less. | [A limit](limits.md). The test demands true answers, and a refusal below a minimum index. |
| 65 | P3 was judged for each kind of answer apart. | [Strict again](bugs/inventory-65.md). |
| 66 | `Fill` waited out any `ErrFull`. | It sends bursts that a client must hold, and takes `ErrFull` only once a burst is 100 ms old, as the manual allows. The form of 9981875a demanded a speed. |
| 67 | CI runs fewer packages at once. | Nine run at once, for ten at 9981875a, and three under the race detector, for five. That is on purpose: [CI should fail only for a bug](ci-that-fails-only-for-a-bug.md). The known issue K35 says so. |
| 69 | Each kind of near miss had its own two minutes. | All share two minutes again. |
| 70 | Clusters without notaries had one test in the lab. | The test of skipped syncs runs without them too, and CI's checker has such a schedule. |
| 75 | Two tests skipped on a stalled machine. | [They do not](bugs/inventory-75.md). |
