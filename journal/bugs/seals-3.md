# seals-3: a learner that caught up showed a revoked client her later balance

**Found by** a model tester of the fixes to credentials.

**How it showed.** She asked for a proved state past the revocation, and the link returned within 5 s.

**Cause.** The holder was checked as the read began, and not after its wait for a state hash.

**Fix.** Each move of a read to a newer view checks her again.

**Test.** `TestAReadThatWaitsPastItsCallersRevocationIsRefused` in `internal/replica`, which failed 10 times of 10 without the fix. The tester's script failed before and passes now.

**Cost.** One more look at the revocations for each query. Not measured.
