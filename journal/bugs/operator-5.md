# operator-5: a voter that was replaced and revoked while away kept its signing key

- **Found by** a model tester of the operator's tools.
- **How it showed.** It came back, learned that it was revoked, and kept its signing and issuing keys.
- **Cause.** It asked for the proof of its retirement only when a node barred it, which takes a valid certificate.
- **Fix.** A revoked voter asks for that proof over the protocol for joining. Retiring erases the issuing keys too.
- **Test.** `TestAVoterThatWasReplacedAndRevokedWhileAwayErasesItsKeys` in `internal/node/enrolment`.
- **Cost.** A revoked voter that still holds its seat asks the others once a second. One that cannot start, since its own files revoke it, erases nothing.
