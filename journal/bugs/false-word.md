# Forks that rest on an operator's word, or on a voter with no notary

The list of known bugs calls it known-14. It is open, as the known issues `false-word`, `unnotarised-snapshot` and `unnotarised-message`.

**Found by** a model tester, who listed it from the manual's limits. The argument was that no fix exists: all that is in reach equals, bit for bit, a cluster for which the word is true.

A model that had written none of it tried to refute that, by reasoning.

| attempt | verdict |
|---|---|
| Ask the clients, which hold the receipts. | They refuse a second history and keep the evidence already. Nobody can list them or wait for them, and the one that matters may be off. It narrows nothing that a learner does not. |
| Delete `--no-witnesses`, and demand a successor in its place. | **It refutes the letter.** No two certificates of one cluster would conflict, and a client with a later receipt would see the loss at once. But the same entries are gone, and can be paid again. Every true word would also cost a new genesis for all users. Not built. |
| Wait for the archive to record each epoch. | Where there is one, it would stop a false word for copies from an earlier epoch. Copies within an epoch pass, and every readmission would wait for the archive. |
| Bind each disk to a counter in hardware. | That is a notary by another name. A virtual one is restored with its machine, and a lost one needs the same word. |
| Refuse to vote without notaries, even on loopback. | Such a notary shares its voter's host, so one snapshot takes both back. |
| Have a voter with no notary wait for a current learner whenever a peer returns. | It would narrow the snapshot's fork as [the same wait](../silence-is-no-witness.md) did the restore's. But it needs learners, and those clusters are on one host, with their learners in the same snapshot. A snapshot from before the first notary also runs the old build. |

**The argument stands for the harm.** A false word needs two notaries that were restored or lost, since sound ones refuse it whatever the flags say.

Three known issues advise such flags. That of `forks-8` now keeps the notary's name, and waits for its lease. `ledgerbook-5` and `wardens-7` are unchanged.

**Tests.** Two passing tests demanded a fork, and are now expected failures:

- `TestWithoutNotariesAVoterThatGoesBackWithItsMemoryForksTheLogBesideAPeerThatWasAway` became `TestWithoutNotariesAVoterThatGoesBackWithItsMemoryForksNothingBesideAPeerThatWasAway`.
- The second half of `TestAMessageThatWasUnderWayAtASnapshotForksNothing` became `TestWithoutNotariesAMessageThatWasUnderWayAtASnapshotForksNothing`. It is marked as certain, so it still shows that the schedule can fork.

`TestWithoutCountsASnapshotOfMemoryForksTheLog` stays, since it switches a guard off to show that its schedule tests that guard.
