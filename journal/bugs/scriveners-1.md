# scriveners-1: `tally return` found no payment by the name that the history shows

- **Found by** a model tester. With `--submitter alice+x` it exited 4, and said that the account has no such transfer.
- **Cause.** It compared the flag with the payment's owner. [scriveners-3](scriveners-3.md) lists the same mistake elsewhere.
- **Fix.** It compares owners.
- **Test.** `TestANameWithAPlusActsForItsOwner` was seen to fail without the fix and pass with it.
- **Cost.** None.
