# herds-3: two retired voters forked the log once they had been revoked

- **Found by** a model tester of the core.
- **How it showed.** As [dials-2](dials-2.md), with the runbook's `tally credentials revoke` after each swap. The two gave a receipt for an index that held another entry, beside two running learners that their log listed.
- **Cause.** A learner refuses a revoked caller in the handshake, before it can bar it. A voter asked as a stranger only if it knew of its own revocation.
- **Fix.** It always asks each witness both ways at once (`internal/node/inquiry.go`). So it need not tell one refusal from another, and a change of CA is covered by the same path.
- **Test.** `TestALearnerThatRefusesARevokedVoterStillProvesToItThatItIsRetired` in `internal/ops/operator` fails without the fix. A change of CA was not run.
- **Cost.** Up to about 24 handshakes a second from each voter while the log stands, where there were twelve. No new message.
- **Limit.** A stranger gets the memberships with the proof of the logged trust. A cluster that has logged none, and revokes by files alone, proves nothing to it. That case has no test of its own, and stands in the README with [herds-4](herds-4.md).
