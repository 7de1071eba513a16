# wallets-5: with a voter paused, an interrupted file could not be finished on a pruning cluster

- **Found by** a model tester of the last fixes to bulk files and the ledger.
- **How it showed.** Every run exited 3 after 10 s, and paid nothing.
- **Cause.** As in [wallets-4](wallets-4.md). The next read was then made with the time that was already spent.
- **Fix.** As there, and that read has a time of its own.
- **Test.** `TestPrunedHistoriesDoNotMakeAFileWaitForAPausedVoter`.
- **Cost.** The tester's file took 2.7 s (one run).
