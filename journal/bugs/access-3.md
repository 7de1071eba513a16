# access-3: `revoke` printed "Revoked" and revoked nothing

- **Found by** a model tester of the API, credentials and enrolment.
- **How it showed.** For a name that was issued again, for an enrolled serial number while the log was stopped, and for a certificate from a clock that was ahead.
- **Cause.** Any earlier revocation of the name counted as success. The folder took a serial number for a name. A revocation compared dates from different clocks.
- **Fix.** A name is always revoked anew, and the folder revokes an unknown text as a name and as a serial number. With [the list of keys](../listed-keys.md), a revocation covers tenures, which come from no clock.
- **Test.** `TestANameThatWasIssuedAgainIsRevokedAgain`, `TestASerialNumberIsRevokedWhileTheLogIsStoppedAndTheCommandSaysThatItIsNotLogged` and `TestARevocationCoversWhatAFasterClockIssuedAndNobodyPublished` in `internal/credentials/enrolment`.
- **Cost.** A number in each certificate's subject.
