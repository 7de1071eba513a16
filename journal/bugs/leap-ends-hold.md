# storage-2 and known-5: one slow clock ended a hold early

- **Found by** a model tester.
- **How it showed.** Two voters restarted while the third was away, one with a slow clock. A hold of 20 s was placed, the third returned, and the post got `no_hold` a few seconds later.
- **Cause.** Entries were dated behind by the downtime, and the dates then leapt to catch up. A hold's end was a date, so it was charged the leap. Clocks that are ahead, and pauses, did the same.
- **Fix.** From version 7, holds and waits end by [the running time](../running-time.md).
- **Test.** `TestNoLeapOfTimeShortensAHoldOrAWait` and `TestTheCheckersModelAndARestoredNodeAgreeOnApprovals` in `ledger`.
