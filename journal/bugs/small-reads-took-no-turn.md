# Small reads took no turn, and kept the log down

**Found by** a model tester at 02f908de, as limits-1, limits-2 and limits-3. Another found it in costly queries, as access-5.

- **How it showed.** With 3,000 reads of old entries at a time, the log saved 13 to 28% of another user's commands. After an outage of over a minute, the lookups of 300 clients left a bystander 1 to 16%, for good. Overdue confirmations beside a starved voter stopped the log for 5 to 13 s, while reads took 69% of the healthy voter's time.
- **Cause.** `gate.Spend` gave no turn to an answer of one part under 32 KiB, and proofs never called it. Each call has a goroutine, so every hand-over of a vote waited behind thousands.
- **Fix.** [Every call takes a turn](../every-call-takes-a-turn.md), and is charged the time that it takes.
- **Tests.** `TestSmallCallsTakeOnlyTheirShareOfTheProcessorWhateverEachCosts` saw calls take 100 cores of one without the fix. `TestCostlyQueriesTakeOnlyTheirShareOfTheProcessor`, `TestAFloodOfSmallCallsLeavesAnotherNameItsShare`, `TestACallThatRestsIsNotChargedAndHoldsUpNoOther` and `TestALevelWakesOnlyThoseThatItSatisfies` cover the rest.
