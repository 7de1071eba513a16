# tellers-3: a waiting sender undid `tally batch close`

- **Found by** a model tester.
- **How it showed.** A second sender of the file opened the batch again, and paid the rest.
- **Cause.** Only a sender that had begun a run heeded a close.
- **Fix.** A run carries the index at which its sender started, and version 5 refuses one from before a close (`ledger/batch_marks.go`). Until `upgrade finish` only the sender checks.
- **Test.** `TestACloseStopsASenderThatWasWaiting`, `TestAStopOrCorrectionWinsOverARunThatIsAboutToBegin`. The unchanged script and its control pass.
- **Cost.** 16 bytes for each batch.
