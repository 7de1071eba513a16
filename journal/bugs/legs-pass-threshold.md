# One `legs` command passed an asset's approver

- **Found by** a model tester.
- **How it showed.** Under a threshold of 100.00, one command took 100.00 from each of two issuing accounts, and nobody approved it.
- **Cause.** The threshold is the asset's, and was compared with each account's debit.
- **Fix.** Version 7 adds up what the legs take from all of an asset's issuing accounts.
- **Test.** `TestOneThresholdCoversAllThatLegsIssue` in `ledger`.
