# remitters-9: an earlier release's `tally bulk --again` paid a file twice

- **Found by** a model tester.
- **How it showed.** A file was paid as a batch, and once more under another name from a machine that was not upgraded.
- **Cause.** With its own ids, the fourth release's sender uses none of the commands that version 4 refuses. The fifth's waives every payment so far, and the ledger took that.
- **Fix.** The fourth's begins by asking for the progress of a digest of zeros, and version 5 denies that. It also denies a run that raises its batch's waiver and has neither `Compared` nor `Asked`.
  The fifth release's runs without a waiver go on as before. A model tester saw that one repeats its batch's old waiver for an edited file, which was denied at first: that waiver now just ends.
- **Tests.** `TestASenderFromBeforeNamedBatchesIsTurnedAwayAtItsFirstQuestion` and `TestASenderOfTheFifthReleaseWaivesNothingAfterTheSwitch`.
- **Cost.** After `tally upgrade finish` the fourth release sends no file. The fifth's `--waive-before` is denied too, since it sends the same bytes. Its message is that release's own for `denied`.
