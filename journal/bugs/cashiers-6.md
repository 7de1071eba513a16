# cashiers-6: `--skip-paid` of one large legs command read gigabytes

Ended by [named batches](../bulk-sender.md). See `TestARetryReadsNoEntryOfItsOwnFile`. The notes below are from before that.

- **Found by** a model tester.
- **How it showed.** A file of 10 cycles of 10,000 legs to one payee took 0.9 s. The retry of one cycle was still running after 60 s and 2 GB. No answer was wrong.
- **Cause.** A retry read every debited account's history, and each has the whole of every cycle.
- **Fix.** If the debited accounts are at least 16 times as many as the credited, a retry reads the credited first, without the archive. It then skips each debited account whose payees were all read to the end.
- **Test.** `TestARetryOfManyLegsToOnePayeeReadsOneHistory` in `internal/ops/bulk` reads 31 MB without the fix, and under 1 MiB with it. The tester's script passes, in 0.8 s and 3 MB.
  `TestARetryToOnePayeeFindsWhatWasBookedByHand` shows that an equal transfer or hold still stops such a retry.
- **Cost.** Up to 100,000 movements of each such payee are read in vain if its history is longer.
- **Open** where both sides have many accounts: `TestARetryOfManyLegsToManyPayeesReadsEachCommandOnce`. So it is, by reading, if the payee's history cannot be read.
  A fix needs pages of history that leave out commands which the client has, and was not attempted.
  Nor were the tester's two related cases: a new file of one such cycle without a reference (18 to 28 s), and a file's refusals, which are read one round trip at a time.
