# badges-6: a name that was issued for another role while the log was stopped locked out its enrolled holder

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** `issue` and `publish` succeeded. At the next rotation the newcomer renewed, and the enrolled client was refused.
- **Cause.** A renewal of a root's certificate replaced a row of other roles, with its keys, and `publish` compared no roles.
- **Fix.** A voter refuses that renewal while the row has a valid key. `publish` logs the rest, and then fails with the name and the serial number to revoke. `issue` still works with a stopped log, since a recovery needs it.
- **Test.** `TestAnEnrolledHolderKeepsANameThatTheFolderIssuedForOtherRoles` in `internal/credentials/enrolment`.
- **Cost.** One more call in `publish`.
