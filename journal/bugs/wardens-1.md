# wardens-1: a successor let a revoked holder back in

Partly fixed: a revocation is still undone if no survivor knows it, nor the settings with which the successor is founded.

- **Found by** a model tester of credentials and the feed. A model tester of the operator's tools had the lead ([stewards-8](stewards-8.md)).
- **How it showed.** An admin was revoked without `--dir` while one voter was down, and the other two were lost. In the successor she opened an account and invited an admin.
- **Cause.** Such a revocation stood only in the log, and `found` took revocations only from the operator's folder.
- **Fix.** `revoke` waits until the admin's settings have the proved revocation. `fence` writes down what the node enforces. `found` adds both to `ca.pem`, names the folder's holders that this revokes, and says what it cannot know.
  A survivor's list is unproved, so it counts only up to the time of founding, and a false one costs a new credential at worst.
- **Test.** `TestASuccessorKeepsARevocationWhoseEntryIsLost` in `internal/ops/successor`. `TestASuccessorKeepsARevocationThatOnlyTheLostVotersKnew` is expected to fail. The tester's script passes.
- **Cost.** `revoke` without `--dir` takes up to 5 s longer if no node proves the revocation. Fence files have the new field `revoked`. A survivor's host can have any holder revoked at a founding, except the source and a voter that keeps its seat ([estates-2](estates-2.md)).
- **What is left.** `found` cannot take over what none of its inputs holds. That includes a revocation that the settings could not keep, as in a read-only folder.
