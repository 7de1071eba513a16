# ledgerbook-4: after one pause, a learner with slow syncs stalled again and again

- **Found by** a model tester who checked a record of the ledger's answers under faults.
- **How it showed.** With syncs of 1 s, one standstill of 2 s left the learner up to 5 s behind for good, and 87 of 100 reads with a staleness limit were refused.
- **Cause.** The end of a witness's doubt was synced under the lock that each block takes. The block that waited took that for a standstill, and began another doubt.
- **Fix.** The record is written outside that lock. Only the block that begins a doubt waits for it.
- **Test.** `TestNoBlockWaitsForTheEndOfADoubtToBeSynced` in `internal/recovery/witness`.
- **Cost.** None.
