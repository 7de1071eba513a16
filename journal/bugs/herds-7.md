# herds-7: a relay that is off for 6 to 9 s comes back `slow`

It is what was left of [couriers-1](couriers-1.md).

- **Found by** a model tester of the core.
- **How it shows.** Among 96 learners, 12 of 16 relays that had been paused or off for 9 s were still `slow` 80 s later. After 3 s or 14 s none was. No answer was wrong.
- **Cause.** Children complain after 5 s. Only `away` ends the penalty, and where packets are dropped that takes 5 s of silence and a probe of 3 s.
- **Tried first.** Calling a relay before it is made `slow` failed `TestUnequalLinks`.
- **Fix.** One rule replaces "an absence ends `slow`", and ends [wardens-3](wardens-3.md) too. A demotion that falls in a silence of 5 s, or just after, ends with that silence. That holds once in ten minutes, and nothing else shortens a penalty.
- **Cost.** A relay whose narrow link delays its own reports gets one more try. One that is stopped twice in ten minutes may wait out the second penalty.
- **Test.** `TestARelayThatReturnsBeforeItIsAwayIsNotSlow` and `TestASilenceExcusesOnlyTheFirstOfTwoDemotions` in `internal/feed/roster`.

The last fix was ported from the [work that is set aside](../set-aside.md), once its tests had failed without it. The tester's case on real processes was not run again.
