# seals-4: a node that catches up feeds a revoked learner for about a second

Open: two fixes were weighed by reading, and neither was built.

- **Found by** a model tester of the fixes to credentials, in 6 of 14 turns.
- **How it showed.** The learner's disk held a payment from after its revocation, fed by a voter that had been paused.
- **Cause.** The feed relies on the periodic check of connections, so it passes on what its node gains until that has run. The manual had just claimed more, and was corrected.
- **Why it stays.** A check before each write would stop a voter, which feeds from its own log. It would not stop a learner, which relays chunks before it has decoded them, and so before it can know of a revocation in them.
  It would also keep from every revoked learner the block that tells it so. To relay only what is applied would add a decoding to each hop, and end the stripes.
- **Test.** `TestAVoterThatMissedALearnersRevocationFeedsItNothingLater` in `internal/node/enrolment` is expected to fail.
