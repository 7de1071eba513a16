# K22: revocations could be lost, undone or learned late

- **Found by** a model tester of the known issues, from the docs and the code.
- **How it showed.** A revocation was made while the log was stopped, and copied to one voter. That lost both copies of `trust.json` and got an older `ca.pem`, and the holder saved commands again. Earlier cases are [access-2](access-2.md), [leads-2](leads-2.md) and [callers-3](callers-3.md).
- **Cause.** Only the operator's `publish` brought such a revocation to the log.
- **Fix.** Under rules 5 a voter logs what its files revoke. Any other holder of the root's signed list shows it to the voters, and `revoke` leaves that list in the admin's settings, whose next command does so. Until one of them calls, voters that have lost every copy cannot know of it.
- **Test.** `TestARevocationThatWasNeverLoggedOutlivesANodesFiles`, `TestAVoterLogsWhatItsCAFileBarredWhileTheLogWasStopped` and `TestAHolderRevokesNobodyByAListThatTheRootHasNotSigned` in `internal/node/enrolment`. Unlike the expected failure, the first has the admin run a command.
- **Cost.** While the log is stopped, each command of that admin may wait 1.5 s longer.
