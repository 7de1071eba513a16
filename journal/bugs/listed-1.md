# listed-1: a client took a node's replaced key

- **Found by** the model that ported [the list of keys](../listed-keys.md), by reading. It was what remained of [K21](K21.md).
- **How it showed.** The voters refused a's old key after its renewal, and a client's check of a server accepted it. Its thief could read the commands sent there.
- **Cause.** A client has no log, and the proof of a row does not show that it is the newest.
- **Fix.** The entry that ends a node's key marks its fingerprint among the logged revocations, which every client fetches each 30 s and keeps for good. So a replaced key ends for clients just as a revoked one does.
  A learner's key is marked only if the root made it, or a faulty learner could fill the facts by renewing. Its other keys change only in a rotation, which retires their CA.
  The operator's commands ignore the marks, since they must reach a restored node.
- **Test.** `TestAClientTakesNoReplacedKeyForANode` in `internal/credentials/enrolment`, seen to fail without the fix and pass with it. Unlike the expected failure, it lets the client make its periodic refresh, without which it has heard nothing at all.
- **What is left.** A client that has not refreshed since, or reaches only the thief, still takes the old key, as it would a revoked one. `TestAClientThatHasNotRefreshedTakesNoReplacedKeyForANode` is the old expected failure.
- **Cost.** About 40 bytes of facts for each such key, for ever. Clients refuse a node that is restored with its old key, even if the whole cluster is, until it gets the newer file.
