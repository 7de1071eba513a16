# seals-5: a node's pause between renewals doubled even after a success

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** After several runs of `delegate` or `rotate-ca begin` within seconds, nodes took up to 30 s to renew, and `finish` waited for them.
- **Cause.** `keepRenewed` reset its pause only if nothing was due at its next look.
- **Fix.** It also looks right after each try. A new certificate alone does not reset it: while the log is stopped, one that nears its end comes back just as due.
- **Test.** `TestOnlyARenewalThatFailsLengthensThePause` in `internal/credentials/enrolment`.
- **Cost.** None.
