# newcomer-2: a revocation raised a false `credential_unusable`

- **Found by** a model that followed the runbooks as [a newcomer](../newcomers.md).
- **How it showed.** For a second after `tally credentials revoke --dir`, notaries and voters said that their `ca.pem` was older than one seen before, and advised copying files.
- **Cause.** Holders pass the root's revocation lists on to each other, which can outrun the log. A node took every revocation that neither its file nor its log had for a sign that its file had gone back.
- **Fix.** A node notes which revocations were only passed on to it, until its file or its log has them. Seven revocations on real processes gave 20 log lines of that alarm before, and none after.
- **Test.** `TestARevocationThatIsPassedOnMakesNoCAFileOld` in `internal/credentials/pki`.
- **Limit.** The note is in memory. A node that restarts before the log has the revocation cannot tell where it came from, and raises the alarm.
