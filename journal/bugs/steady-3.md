# steady-3: a single call's receipt could carry an empty certificate

**Found by** a model tester of the core, by reading. A test with a real replica and a stand-in voter showed it. It was not seen on real processes.

**How it showed.** `Submit` answered with a certificate of zeros, which no client can verify. The command was saved.

**Cause.** If the voter started from a snapshot between the outcome and the answer, its view had no certificate, while the archive still gave the entry and its proof. Streams already refused there.

**Fix.** The call is refused as unavailable, and says to send the same id again.

**Test.** `TestNoReceiptIsGivenBetweenASnapshotAndTheNextCertificate` in `internal/replica`.

**Cost.** None.
