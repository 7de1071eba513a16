# access-3: `revoke` printed "Revoked" and revoked nothing

Partly fixed: a certificate that a fast clock issued while the log was unreachable, and that nobody published, escapes a revocation without `--dir` that is made before that clock's time comes.
The nodes cannot tell it from correct use. Issued at 10:00 by a clock an hour ahead and revoked at 10:30, it is the same certificate, beside the same log, as one that a right clock issues at 11:00 to bring the name back.
Two ways round were weighed and left. A revocation that reaches a day ahead dates the next certificate as late, which uses up the day that slow clocks are allowed, and lengthens short lifetimes.
Dating every such `issue` early gives a dead credential after any revocation that the folder has not heard of, just when the log is stopped.

- **Found by** a model tester of the front door (API, credentials and enrolment).
- **How it showed.** For a name that was issued again, for an enrolled serial number while the log was stopped, and for a certificate from a clock that was ahead.
- **Cause.** Any earlier revocation of the name counted as success. The folder took a serial number for a name. The log knew only the start that a voter's clock had reserved.
- **Fix.** A name is always revoked anew. The folder revokes an unknown text as a name and as a serial number. `issue` logs the true start, and `publish` raises it. `revoke --dir` asks the log as well as the folder, and exits with 3 if the log should have taken it and has not.
- **Test.** `TestANameThatWasIssuedAgainIsRevokedAgain`, `TestASerialNumberIsRevokedWhileTheLogIsStoppedAndTheCommandSaysThatItIsNotLogged` and `TestARevocationCoversWhatAFasterClockIssued` in `internal/node/enrolment`.
- **Cost.** `issue` asks the cluster, for up to 20 s if the log is stopped. If it could not, the `publish` that it asks for is needed before a revocation through the log alone is sure to cover a faster clock. Rows keep their format.
