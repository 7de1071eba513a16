# reports-4: `tally audit --node` called a node sound on the voters' answers

- **Found by** a model tester of failures that operators of similar systems have met.
- **How it showed.** A learner with no access to the archive passed, and `entry`, `tail` and `statement` with `--node` exited 0.
- **Cause.** After `ErrPruned` a reader always turned to the voters.
- **Fix.** `Config.Alone`, which every `--node` sets.
- **Test.** `TestAReaderThatIsAloneDoesNotTurnToTheVoters`.
- **Cost.** None.
