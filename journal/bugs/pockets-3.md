# pockets-3: a file with ids stopped half-way if its voter took no new connections

- **Found by** a model tester of the last fixes to bulk files, the client and revocations.
- **How it showed.** About 40% of a clearing file was paid before its ids expired.
- **Cause.** The fix of wallets-8 moved the reads to the commands' voter before each wave, so each wave waited 250 ms for it anew.
- **Fix.** `ReadNearby` moves them to the same voter at most once in 5 s. It does move them back, so that one slow answer does not leave them far away for good.
- **Test.** `TestReadsAreNotMovedStraightBackToASilentVoter`.
- **Cost.** After a slow answer, reads may stay at a farther voter for 5 s. The tester's file took 12 s (one run).
