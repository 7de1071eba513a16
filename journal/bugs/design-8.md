# design-8: a client with proof of a fork went on submitting

- **Found by** a model tester of the design.
- **How it showed.** Commands were saved, their receipts were thrown away, and the error advised sending again.
- **Cause.** Only the check of a certificate asked for the conflict.
- **Fix.** New commands and all reads are refused. Commands in flight end with `ErrUnknown` and `ErrConflict`.
- **Test.** `TestProofOfAForkEndsEveryCall`.
- **Cost.** None known. Not measured.
