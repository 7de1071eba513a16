# weavers-1: while the archive was away, an unpaid line passed for a paid one that was taken out

- **Found by** a model tester of the fix of [brokers-3](brokers-3.md), in 3 of 3 runs. The run exited 0 and closed the batch, and February's rent was never paid.
- **Cause.** The check of a shortened file went on as if all were well when the paid entries were pruned. A node says that too while its archive is only away.
- **Fix.** The run stops, and says why.
- **Test.** `TestAShorterFileWaitsForTheEntriesThatShowWhatIsPaid` fails without the fix and passes with it. The tester's script passes.
- **Cost.** A file cannot be shortened while the entries of its paid lines with no reference are out of reach. If they are gone for good, close the batch, and send the unpaid lines under another name.
