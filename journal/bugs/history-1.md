# history-1: a balance went back after a read with `prove`

- **Found by** a model tester: 66 at index 101 with `prove`, and then 63 at index 96, from one learner with no fault.
- **Cause.** With `prove` or `prove_results` and no `attest`, the account came from the newest state, unconfirmed, and raised no floor.
- **Fix.** Every account is read in one way, through [the one gate](inventory-47.md). `prove` only adds the proof at a state hash.
- **Test.** `TestALearnerHasOneIndexWhileItsLogIsPastItsLastAttestation`.
- **Cost.** Such a read now waits for confirmation wherever a plain one does.
