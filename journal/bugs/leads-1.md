# leads-1: a learner that was catching up took false entries on two retired keys

- **Found by** a model reviewer of the verifier (K10), and shown by a model tester of the earlier leads.
- **How it showed.** A relay sent the true handovers, and then entries signed with two discarded keys of epoch 0. The learner stored them, inside that epoch and past its end.
- **Cause.** A block was checked against the membership of its place in the log alone. Handovers that were heard from peers served only to check seals.
- **Fix.** A certificate of an epoch that is known to be over now needs one of three things (`internal/feed/mesh/retired.go`): a consistency proof to a certificate of the newest
  epoch, a seal by a key that is still seated, or a seated voter as its source, by name and address. The proof goes ahead of a range's certificate as a `testimony`, which earlier
  releases pass over. Polling takes such a block only from a seated voter, and a snapshot must be proved under the newest membership that was heard of.
  The client has refused old epochs all along. `audit` and `backup --check` know only the genesis and the copy, whose later certificates cover the earlier entries; `audit --against` ties it to another.
- **What no fix can reach.** A node that has heard of no later handover, or of the thief's own first, has nothing to tell the false log by. That stays outside the [promises](../../docs/promises.md).
  For a voter that catches up, see [leads-1-voter](leads-1-voter.md).
- **Tests.** `TestALearnerThatKnowsTheHandoversTakesNothingFromRetiredKeys`, `TestPollingTakesNothingThatMayComeFromRetiredKeys`, `TestASnapshotMustBeProvedUnderTheNewestMembershipHeardOf`.
  The first was written anew, since it waited for a refusal by the log, which the block no longer reaches. It has the same two cases and three more.
- **Cost.** Not measured. A proof and four signature checks for each range of a past epoch. Learners that are both behind a handover no longer fetch ranges from each other ([streams-1](streams-1.md)).
  Learners of earlier releases must be asked for the proof ([streams-3](streams-3.md)). The last blocks that a retiring voter sealed may be fetched again. No new message.
