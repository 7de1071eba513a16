# marshals-4: new credentials turned off a sound notary's veto

**Found by** a model tester of the fix of [bailiffs-6](bailiffs-6.md). The fifth release has it too.

**How it showed.** Two voters went back, with their marks and notaries, to before a renewal or a new CA. They gave a second receipt beside the third voter's sound notary.

**Cause.** That notary refused their credentials, and showed a stranger only handovers. The membership had not changed.

**Fix.** It shows its newest certificate too, which the voter takes only if it verifies.

**Test.** `TestANotaryShowsItsCertificateToAVoterWithNoCredential` in `internal/ops/operator`.

**Cost.** Whoever reaches a notary's port and knows the cluster id can read the log's present size.
