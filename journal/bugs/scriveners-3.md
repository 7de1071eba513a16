# scriveners-3: a name with a + could not open an account at or above 2⁶³

- **Found by** a model tester. `tally open` said that no credential can have the owner `alice+x`, though no owner was given.
- **Cause.** `ledger.NameOwner` wrote the credential's name where its owner is meant. So did `tally bulk` when it looked for the second release's claim of a file,
  which it then missed, so that a test paid the file again; and `--receipt` when it compared the submitter of a reference's earlier booking. The example `registry give` handed an asset to a name that no machine sees.
- **Fix.** Each takes `verify.Owner`. `registry give` also exits 1 on a refusal, where it had exited 0.
- **Tests.** `TestANameWithAPlusActsForItsOwner`, `TestAFileThatWentByIDsIsNotPaidAgain` and `TestRegistryRunsFromAModuleOutsideTheCheckout` were seen to fail without the fix and pass with it.
- **Cost.** None.
