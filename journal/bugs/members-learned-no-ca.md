# t-reads-1: the Java, Python and Node clients lost the nodes after a change of CA

- **Found by** a model tester of [the fix before](members-trusted-revoked-nodes.md), which brought it. It was the known issue `members-new-ca`.
- **How it showed.** 15 to 30 s after `rotate-ca begin`, or after a second `credentials delegate`, every payment of a running client ended as retryable, until `credentials refresh`. Nothing was lost or paid twice.
- **Cause.** The clients took the revocations from the proved rows of trust, and passed over the CAs in the same answer. So they hung up on a node's replaced key, and could not verify its new one. They also went on trusting a retired CA.
- **Fix.** They learn the CAs from that row, by [the Go client's rule](../members-learn-keys.md#the-cas).
- **Test.** `TestAClientLearnsNewCAsFromTheLog` and `TestAClientLeavesANodeWhoseCAIsRetired` in `clients/conformance`. Both failed in all three languages before.
