# brokers-2: a close did not stop a sender that still waited for its first barrier

- **Found by** a model tester.
- **How it showed.** A sender was started while its path was stalled. `tally batch close` exited 0, the path came back, and the sender opened the batch again and paid. A run of a corrected file did not stop it either.
- **Cause.** The index of the first barrier stood for the sender's start, however late that passed.
- **Fix.** A sender that finds its batch closed reads the close, and stops if its id is dated after the sender's own start. On one host that is exact, so a script that closes and sends again is never stopped, however slow the machine or the log's time.
  A closer's clock may be ahead, so the sender goes on if log time shows the close to be over a second older than itself.
- **The same mistake elsewhere.** The tester saw by reading that a sender which finds every line paid recorded nothing, so an earlier one of a longer file still began. It now makes a run of no lines.
  A batch that has had no run or close since the upgrade is left alone, since that run would erase its counts.
- **Tests.** `TestACloseStopsASenderThatWaitsForItsFirstBarrierAndNoLaterOne`, `TestAFileThatIsWhollyPaidStopsAnEarlierSenderOfALongerOne` and `TestABatchThatWasJustClosedIsSentAgain`. The tester's script passes in both modes with a close.
- **Cost.** One read for a batch that was closed by hand, which needs the archive if the close is that old. One entry for each run of a finished batch.
  If the closer's clock is ahead by more than the pause, a sender on another host that starts within about a second of the close exits 4.
- **Then left open.** A corrected file does not stop such a sender. Nor does a close whose id is dated before the sender's start, or one under version 4. `TestAnyLaterWordStopsASenderThatWaitsForItsFirstBarrier` shows the first two.
- **The attempt.** The same rule was built for a run, and the tester's script with `CORRECT=1` still paid: the ledger keeps the index of that run's barrier, an entry which a client may not read.
  `FindTime` could date it, but was not tried, since that is when the rival reached the cluster and not when it was started. Of two senders that wait out one outage, the corrected one could then give way to the wrong one.
  A fix needs each sender's time of start in `BeginRun` and in the batch's marks, which changes the ledger's formats.
- **Ended** by [a rule](../files-by-reference.md), which replaces the fix and the tests above. A batch is one file and its close is final, also before it has begun. No clock is read. See `TestNoEarlierSenderPaysAfterACloseOrAnotherFile`.
