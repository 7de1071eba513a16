# outside-4: the successor of an enrolled cluster could not start

- **Found by** a model tester of the system from outside.
- **How it showed.** The new voters refused the survivors and the admin: "issued online, and the log does not list its key".
- **Cause.** `found` revokes the lost voters, so what they certified counts only with a proof of its row. The restarted survivors could prove only an early state, as in [design-1](design-1.md). And a client or the command never asked for such a proof.
- **Fix.** That of design-1. Clients and the command now ask for the proof as nodes do, so it also works when no issuing CA survives. A holder whose row was first logged after the last agreed hash, in the last second or two, still needs `tally credentials issue`.
- **Test.** `TestARestartWithNoQuorumProvesTheNewestStateOfItsLog` in `internal/replica`, and `TestAClientTakesAListedServerWhoseIssuerIsRevoked` in `internal/credentials/enrolment`.
- **Cost.** One more call in such a handshake.
