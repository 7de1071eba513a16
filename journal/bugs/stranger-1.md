# stranger-1: a Go stream took a learner's denial for a voter's

- **Found by** a new case of the conformance suite.
- **Showed** with a learner that answered at a voter's address. `Movements` ended with `ErrDenied` for the caller's own account. A stream also asked a notary that was listed as a learner.
- **Cause.** A voter's refusal ends a stream, but only the connections of single calls checked who answered. Streams use HTTP, which notaries serve too.
- **Fix.** A stream dials only voters and learners, and takes no answer from a stranger at a voter's address.
- **Tests.** `TestLearnersSettleNoDenial` and `TestOnlyNodesInGoodStandingAreAsked` in `clients/conformance`, both seen to fail without the fix.
- **What is left.** One true voter's denial still ends a Go stream. The other clients' followers take two.
