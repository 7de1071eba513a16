# wardens-5: a learner's only relay dropped nonces, and its barrier reads failed for good

**Found by** a model tester of credentials and the feed.

**How it showed.** 99 of 100 reads failed at a learner that only dials out, beside three healthy voters.

**Cause.** The other way for a nonce was another parent or the lifeline. All parents were one relay, and a learner that is fed had no lifeline.

**Fix.** A learner that keeps up with its stripes, and whose nonces have been overdue for a second, keeps a lifeline for a minute. It moves that on while they stay overdue.

**Test.** `TestNoncesReachAVoterPastTheOnlyRelay` in `internal/feed/mesh`. In the tester's script no read of 100 fails.

**Cost.** One link to a voter for such a learner, and for a busy one whose barriers always take over 200 ms. Below such a relay, some reads wait for a second or two.
