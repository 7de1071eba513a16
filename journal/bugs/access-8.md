# access-8: revoking a voter shut clients out of the nodes that it had certified

- **Found by** a model tester of the front door (API, credentials and enrolment).
- **How it showed.** After the last voter with an issuing CA was replaced and revoked, and in a successor.
- **Cause.** See [reports-5](reports-5.md).
- **Fix.** That of reports-5. Those nodes also renew with no quorum now: see [reports-11](reports-11.md).
- **Test.** `TestAClientTakesAListedServerWhoseIssuerIsRevoked` in `internal/credentials/enrolment`.
- **Cost.** As for reports-5.
