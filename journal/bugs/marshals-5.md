# marshals-5: two revoked voters did not hear a far notary out

**Found by** a model tester of the fix of [bailiffs-6](bailiffs-6.md).

**How it showed.** With 0.7 s each way to the sound notary, the two gave a second receipt, and only then retired.

**Cause.** A notary's first sign of life did not prolong their wait for witnesses, as a learner's does.

**Fix.** It does.

**Test.** `TestTwoRevokedVotersHearOutANotaryThatIsSlowToAnswer` in `internal/ops/operator`.

**Cost.** A notary that begins to answer and then hangs adds up to 6 s to that wait.
