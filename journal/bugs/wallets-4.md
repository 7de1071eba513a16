# wallets-4: with a voter paused, a file waited for minutes on pruned histories

- **Found by** a model tester of the last fixes to bulk files and the ledger.
- **How it showed.** A new file of 200 lines took over four minutes, where the command of 9bca2f6 took 0.4 s.
- **Cause.** A read that two voters had answered with "pruned" waited for the third until its deadline, for each account.
- **Fix.** A history read that skips the archive then gives the third 2 s, since it may keep more. If that was in vain, the reader does not wait for it in the next 10 s.
- **Test.** `TestPrunedHistoriesDoNotMakeAFileWaitForAPausedVoter`. `TestAHistoryIsReadFromTheOnlyVoterThatHasNotPrunedIt` guards the other side.
- **Cost.** The tester's file took 2.2 s (one run). A payment that only a voter slower than 2 s still holds is not compared by a new file, which says so. A retry turns to the archive.
