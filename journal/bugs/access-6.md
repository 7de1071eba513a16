# access-6: a new client got a revoked client's name without `--same-holder`

- **Found by** a model tester of the front door (API, credentials and enrolment).
- **How it showed.** After a revocation by serial number that the log had no name for, or after an unused invitation with another role.
- **Cause.** Only valid names were published, and replacing an invitation skipped the check.
- **Fix.** The folder publishes its former names too, which the log marks by a revocation that covers nothing. The check runs whenever the client role is new to the row.
- **Test.** `TestAFormerClientsNameGoesOnlyToTheSameHolder` in `internal/credentials/enrolment`.
- **Cost.** One entry in the revocations for each such name.
