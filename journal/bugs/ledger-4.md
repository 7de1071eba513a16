# ledger-4: a receipt fetched again from a learner that lagged no longer verified

- **Found by** a model tester of the ledger and the command.
- **How it showed.** The good file was replaced by one with a certificate of epoch 1 and no handover.
- **Cause.** The old file's certificate was kept, and the handovers came from a trust that knew only what the learner did.
- **Fix.** The trust follows the old file's handovers. `Trust.Evidence` refuses an epoch that it does not know, and the new file is checked before it is written.
- **Test.** `TestAReceiptFetchedAgainFromANodeThatLagsStillVerifies`, `TestEvidenceNeedsTheHandoversOfItsCertificate`.
- **Cost.** None known. Not measured.
