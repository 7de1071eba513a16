# stewards-6: `tally bulk` listed booked lines as unsaved

- **Found by** a model tester of the operator's tools.
- **How it showed.** A file from before the switch was handed to the ledger's count and interrupted, and the voters pruned. The next run told its user to put lines in a new file, of which over 11,000 were booked.
- **Cause.** Each run asked again whether the old ids were withdrawn, which pruned voters cannot say. The stop then called every later line unsaved, whatever earlier runs had sent. It did the same to later chunks that had ids, as after a successor.
- **Fix.** The progress file records withdrawals, so the run finishes. A stop calls a line in doubt if an earlier run may have sent it under the count, or under an id that the file does not have itself. It also names the withdrawn lines of earlier chunks, which it left out.
- **Test.** `TestLinesThatTheLedgerCountsAreNeverCalledUnsaved` and `TestLinesOfALaterChunkThatHasIDsAreNotCalledUnsaved` in `internal/ops/cli`.
- **Cost.** One more field and one more sync in the progress file. After a handover, a second stop calls all that is left in doubt, even if none of it was sent.
