# operator-5: a voter that was replaced and revoked while away kept its signing key

- **Found by** a model tester of the operator's tools.
- **How it showed.** It came back, learned that it was revoked, and kept its signing and issuing keys.
- **Cause.** It asked for the proof of its retirement only when a node barred it, which takes a valid certificate.
- **Fix.** A revoked voter asks for that proof over the protocol for joining. Retiring erases the issuing keys too. One whose certificate has expired asks as well, and so does one that cannot start for either reason. That one erases only keys that were its own and hold no seat.
- **Test.** `TestAVoterThatWasReplacedAndRevokedWhileAwayErasesItsKeys` and `TestARetiredVoterThatCannotStartErasesItsKeys` in `internal/credentials/enrolment`.
- **Cost.** A revoked voter that still holds its seat asks the others once a second. One that cannot start says so up to 3 s later.
