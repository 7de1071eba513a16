# leads-2: `renew --all` revived a revoked client

- **Found by** a model tester that followed up earlier testers' leads.
- **How it showed.** A client was revoked through the log. A renewal while the log was stopped gave her a working certificate.
- **Cause.** The new certificate started after the revocation, of which the folder had not heard.
- **Fix.** A renewal keeps the start of the certificate that it replaces, so any revocation of the name covers it. A short renewal of an old certificate needs a new start, and is refused unless the log answers.
- **Test.** `TestARenewalThatCannotAskTheLogUndoesNoRevocation` in `internal/credentials/enrolment`.
- **Cost.** None.
