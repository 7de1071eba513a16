# access-2: a revoked holder got through at a voter that had been down

- **Found by** a model tester of the front door (API, credentials and enrolment).
- **How it showed.** Its invitation of a new admin and its payment were logged after its revocation. A wiped node had forgotten every logged revocation.
- **Cause.** A certificate was checked at the handshake, when the voter might be far behind, and then only four times a second. `trust.json` lay in the data folder alone.
- **Fix.** Each call carries its certificate. The intake asks about a command's sender once the voter's view is as new as the command (`api/vet.go`), and an admin's call is checked again after the same wait, or after its barrier. So is the listing of a root's certificate. That view may be 0.75 s old, so `revoke` waits a second before it succeeds. A read is checked against the view that answers it. `trust.json` is also kept beside `ca.pem`.
- **Test.** `TestAVoterThatMissedARevocationLogsNothingFromItsHolder`, `TestAVoterThatMissedARevocationShowsItsHolderNothingLater` and `TestAWipedVoterStillKnowsWhoIsRevoked` in `internal/credentials/enrolment`.
- **Cost.** A look at the facts for each request, batch and read; not measured. Commands that share a batch with a holder's at its revocation are refused as unavailable, and sent again. A node that has learned of its own revocation no longer starts.
- **Left.** [revoked-1](revoked-1.md), [revoked-2](revoked-2.md) and [seals-4](seals-4.md). [rotation-1](rotation-1.md) was fixed later.
