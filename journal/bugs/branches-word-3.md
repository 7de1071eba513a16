# branches-word-3: a branch crashed `ProvedBalance`, and stalled `Movements`

- **Found by** a model that reviewed the merge of the set-aside work. No release has it.
- **How it showed.** `ProvedBalance` with only a `MinIndex` panicked on a goroutine of the reader. `Movements` took a branch's word, and ended after a minute for want of a certificate.
- **Cause.** Both came from the released side of the merge, and expected proofs in every answer.
- **Fix.** The first skips the step that needs rows. No stream is put to a branch.
- **Test.** `TestAProvedBalanceAfterAReceiptWorksAtABranch` and `TestABranchSaysWhatItCannotAnswer` in `internal/branch`.
