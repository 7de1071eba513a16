# porters-10: a client stopped looking for forks while its first certificate could not be proved

- **Found by** a model tester of the clients and connectors, by reading.
- **How it showed.** With a mock node that gives no proofs from pruned sizes, a reader went from one history into another with no conflict.
  Real voters were seen to give no such proof once they have pruned and the archive is away. The missed fork was not shown on them: voters that were put back refuse to go on within their epoch, and a fork by `tally resume` is found by its handover.
- **Cause.** A cross-check began with the anchor, and ended at its first failure. Only a check that passed moved the anchor.
- **Fix.** Every certificate is put to the node, newest first, and each can give evidence. After a failure the longest so far is kept for the next check. The anchor stays until it can be proved.
- **Test.** `TestCrossChecksGoOnWhileTheFirstCertificateCannotBeProved` in `client`.
- **Cost.** While checks fail, each node is asked for up to two more proofs a second. Not measured.
