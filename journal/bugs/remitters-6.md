# remitters-6: a paid file was not recognised once its batch had been extended

- **Found by** a model tester.
- **How it showed.** The first file was sent under another name, and granted a used mandate again.
- **Cause.** A batch kept the digest of its newest file only.
- **Fix.** Version 5 keeps each file that a batch leaves with booked lines (`ledger/batch_past.go`). **Still open** for a file that was left under version 4: only its payments stop it.
- **Test.** `TestABatchKeepsEachFileUnderWhichItHasBookedLines`, which also shows the fault under version 4.
- **Cost.** 32 bytes for each edit. An owner may make as many as the bound `files`.
