# revoked-2: a lagging node shows a revoked holder the log from before the revocation

Open: the node cannot know better.

- **Found by** a model that was fixing [access-2](access-2.md), by reading.
- **How it shows.** A learner that is cut off answers her reads with no barrier. It shows only what she was allowed to read.
- **Cause.** It has not heard of the revocation, and is in the same state as if there had been none.
- **Why it stays.** Only a barrier before every read would prevent it, and learners would then serve nobody while the voters are out of reach. A copy of `ca.pem` revokes on such a node at once.
- **Narrowed.** A learner that is behind asks the voters and its neighbours for the revocations every 5 s. So it takes a node that reaches nobody who knows. That node gets the same bytes as if the voters had merely stopped, when it is promised to go on serving.
- **Test.** `TestALearnerThatMissedARevocationShowsItsHolderNothing` in `internal/replica` is expected to fail.
