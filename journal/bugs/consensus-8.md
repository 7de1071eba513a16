# consensus-8: one slow clock and one voter down refused every command

- **Found by** a model tester of consensus.
- **How it showed.** With a clock two minutes behind, every id looked too far ahead.
- **Cause.** Of two clocks, the earlier was taken.
- **Fix.** The last median of three, run on monotonically, stands in for the unheard clock. After a restart it starts from the last tail, so if both running voters restart with one clock slow, it lags by the downtime.
- **Test.** `TestOneWrongClockOfTwoLeavesTheTimeRight` in `internal/consensus`.
- **Cost.** None measured.
