# remitters-6: a paid file was not recognised once its batch had been extended

- **Found by** a model tester.
- **How it showed.** The first file was sent under another name, and granted a used mandate again.
- **Cause.** A batch kept the digest of its newest file only.
- **Fix.** Version 5 keeps each file that a batch leaves with booked lines (`ledger/batch_past.go`). A file that was left under version 4 is stopped by its payments. Its mandates, limits, freezes and ranges are looked for in each batch of that version that took several runs (`internal/ops/bulk/edited.go`). If such a batch's lines are forgotten, the sender cannot tell, and stops.
- **Test.** `TestABatchKeepsEachFileUnderWhichItHasBookedLines`, which also shows the fault under version 4. `TestAFileThatABatchLeftUnderVersion4GrantsNoMandateAgain` failed without the search.
- **Cost.** A file with such a line may need a waiver for that old batch. 32 bytes for each edit. An owner may make as many as the bound `files`.
