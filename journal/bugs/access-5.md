# access-5: another cluster's `ca.pem` was put in force

- **Found by** a model tester of the front door (API, credentials and enrolment).
- **How it showed.** A node took the other cluster's admin, and kept its revocations of `b` and `alice` for good.
- **Cause.** A file that revoked the holder was accepted before its chain was checked, and revocations go by name.
- **Fix.** A CA file of another lineage, of mixed lineage, or with a list that its CA has not signed, is refused. Another cluster's `trust.json` is ignored.
- **Test.** `TestAnotherClustersCAFileRevokesNobody` in `internal/credentials/pki`.
- **Cost.** Revocations that an earlier release took from such a file cannot be told apart. Delete `trust.json` on that node.
