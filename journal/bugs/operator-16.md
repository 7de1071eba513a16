# operator-16: `tally restore` took a learner for a voter

**Found by** a model tester, who tested the operator's tools.

**How it showed.** A learner ran at a dead voter's address. The restore of a second voter went ahead, and left only a successor.

**Cause.** The guard asked `/readyz` at each seat's address, and never looked at who answered.

**Fix.** It checks the name, and wants a new certificate. See [operator-3](operator-3.md).

**Test.** `TestALearnerAtASeatsAddressIsNoVoterToARestore` in `internal/ops/operator`.

**Cost.** See operator-3.
