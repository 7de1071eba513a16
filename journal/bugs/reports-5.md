# reports-5: revoking the last issuing voter locked every client out

- **Found by** a model tester of users' reports.
- **How it showed.** After three replacements and revocations, every handshake with a voter failed.
- **Cause.** A client refused any server whose issuer was revoked, even if the log listed its key.
- **Fix.** It asks any node for the proof of that server's row, as nodes do. A thief of the issuing key cannot forge that.
- **Test.** `TestAClientTakesAListedServerWhoseIssuerIsRevoked` in `internal/credentials/enrolment`.
- **Cost.** One more call in such a handshake.
