# lectors-3: a learner that was cut off inside a block could not be audited

- **Found by** a model tester of the fix for [ushers-2](ushers-2.md). e0dc65d7 does not have it.
- **Showed** as exit 3 from `tally audit --node`. `tally prove` also printed the wrong size of the tree.
- **Cause.** The audit read up to the certificate's size, whose end the learner holds back.
- **Fix.** It reads up to the verified index, and `prove` prints the certificate's size.
- **Test.** `TestALearnerThatIsCutOffInsideABlockIsAuditedUpToItsVerifiedIndex` in `internal/ops/audit`, with a stand-in for such a learner before a real voter. It fails with either half of the fix taken out. The tester's script passes too.
- **Cost.** None.
