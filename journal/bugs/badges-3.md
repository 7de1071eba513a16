# badges-3: an admin's refused revocation of itself was logged by the next command

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** `revoke admin --dir` was refused. A later `issue` of another name left the cluster with no admin.
- **Cause.** The folder was written before the log was asked, and `Publish` did not look at whom it revoked.
- **Fix.** The command refuses before it writes. A voter refuses to publish revocations that cover the caller.
- **Test.** `TestTheOnlyAdminIsNotRevokedByWayOfTheFolder` in `internal/credentials/enrolment`.
- **Cost.** To revoke the only admin's name, first issue another admin, and give its folder as `--connection`.
