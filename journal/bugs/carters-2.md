# carters-2: `--repeats` paid a line that equalled one of a third batch

- **Found by** a model tester, on real processes of bb36b006.
- **How it showed.** Three batches paid one amount under references. The last was extended by that amount with none, under `--repeats` of one of the others, and the third was not listed.
- **Cause.** The ledger compares the notes of two batches. Those were the sender's own and the repeated one, and it excused both without looking behind them.
- **Fix.** It then reads the histories, as for any other entry that may hide one.
- **Test.** `TestTheNotesOfABatchAndOfTheOneThatItRepeatsHideNoThirds`.
- **Cost.** A run that goes on between two equal lines under `--repeats` reads histories back to the repeated batch.
