# payments-6: an interrupted `--again` of the second release could not be finished after the switch

- **Found by** a model tester, on the fixes to payments and bulk files.
- **How it showed.** The same command exited 1 with 4,096 of 60,000 lines paid.
- **Cause.** That run holds no claim of its own, and was refused as if lines had been appended.
- **Fix.** With `--again`, a begun progress file may finish a file that an earlier run claimed, as in [payments-5](payments-5.md). The advice for appended lines says to finish the shortened file first.
- **Test.** `TestAFileThatWasInterruptedBeforeTheSwitchIsFinishedUnderTheLedgersCount`.
- **Cost.** None.
