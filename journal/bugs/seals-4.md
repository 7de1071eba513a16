# seals-4: a node that caught up fed a revoked learner for about a second

Partly fixed: a relay still passes on live chunks until it learns of the revocation.

- **Found by** a model tester of the fixes to credentials, in 6 of 14 turns.
- **How it showed.** The learner's disk held a payment from after its revocation, fed by a voter that had been paused.
- **Cause.** The feed relied on the periodic check of connections, so it passed on what its node gained until that had run.
- **Fix.** Each write of the feed or of a snapshot first checks the caller against the revocations that the node has applied. A read of the store waits until its last block is shown, so the check covers what is sent.
  That closes all that a voter sends, and a learner's ranges and snapshots.
  A node that is over 3 s behind asks the voters for the logged revocations every 5 s. That was 10 s and 30 s. It asks the learners that feed it too, so this holds where it reaches no voter.
  `TestANodeThatReachesNoVoterLearnsOfARevocationFromANeighbour` covers that asking. It cannot be built without it, so it was not seen to fail.
- **What is left, and why.** A relay passes on chunks before it has decoded them, also while it lacks earlier entries. To relay only what is applied would add a decoding to each hop, and end the stripes.
  A relay that held chunks back only while it is behind would be `slow` for ten minutes after a restart, as in [couriers-1](couriers-1.md). Both were weighed by reading, and not built.
- **Tests.** `TestAVoterThatMissedALearnersRevocationFeedsItNothingLater` in `internal/credentials/enrolment` fails without the fix. `TestARelayThatIsBehindPassesOnNothingToAChildThatMayBeRevoked` in `internal/feed/mesh` is expected to fail.
- **Cost.** A few atomic reads for each write, not measured. A revoked learner may not get the block that revokes it, and then learns of that when its next handshake is refused.
