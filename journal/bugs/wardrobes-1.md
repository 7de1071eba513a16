# wardrobes-1: a linked folder that could not be written kept a revocation from the cluster

- **Found by** a model tester of the fix of [janitors-8](janitors-8.md), which had caused it.
- **How it showed.** `credentials revoke` exited 1 before it told the cluster, and the revoked client went on saving.
- **Cause.** That fix had made every command follow links to holders' folders. A link leads to a folder that is in use, and may be another user's.
- **Fix.** That part was undone. Only `found` follows links, for the genesis.
- **Test.** `TestAHoldersFolderThatIsALinkIsLeftAlone` in `internal/ops/site` fails with that part.
- **Cost.** A linked folder gets no new `ca.pem` or addresses from the commands, as at 9bca2f6 and like one that was moved away.
