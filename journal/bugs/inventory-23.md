# inventory-23: with `InOrder`, commands overtook one that was refused late

- **Found by** a model tester, by reading. In one request of a series, the command behind a damaged one was saved.
- **Cause.** Only admission knew of series. The voter refuses for a checksum or a full window of ids when it seals a batch, and has taken the next commands by then.
- **Fix.** Each command carries its series to the voter, whose sealing refuses all that follow a refusal, also in later batches.
- **Tests.** `TestNoCommandOvertakesOneThatIsRefusedLate`, `TestARefusalForAFullWindowEndsItsSeriesInLaterBatchesToo`.
- **Cost.** A pointer for each command of a batch that has a series. The followers are sent again.
