# wallets-8: with the first voter far away, a clearing file with ids stopped half-way

- **Found by** a model tester of the last fixes to bulk files and the ledger.
- **How it showed.** At a round trip of 50 ms to that voter, half of 31,500 lines were paid before the ids expired. 9bca2f6 had paid such files.
- **Cause.** Commands went to a near voter, but the funds were read from the first, before each wave.
- **Fix.** They are read from the voter that takes the commands, by the new `Client.ReadNearby`. Other clients read as before.
- **Test.** `TestFundsAreNotReadFromAFarVoter`.
- **Cost.** One more exported method. The tester's file took 14.5 and 23.4 s, beside other tests.
