# doorkeepers-1: a revocation did not free a reserved name

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** After an `issue` that failed under rules 4, `revoke` exited 0, and `invite` still said to revoke the name first.
- **Cause.** Revocations spare a [reserved](wardens-6.md) row, which has no tenure to compare.
- **Fix.** Revoking that very name deletes it.
- **Test.** `TestARevocationFreesAReservedName` in `internal/credentials/enrolment`, seen to fail without the fix and pass with it.
- **Cost.** None.
