# badges-5: a rotation from a restored operator's folder locked out those who were issued since the backup

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** `begin` and `finish` exited with 0 and never named the user, whose folder then no longer loaded.
- **Cause.** `finish` judged a holder with no listed key only by the folder's own records.
- **Fix.** The voters report the start of a certificate that the folder logged and that has not renewed. `finish` refuses and names each holder of whose certificate it has no record. A renewal keeps its start, so `renew` logs its serial number, and `finish` refuses for that too. One that never reached the log cannot be seen, and `renew` then asks for `publish` ([rotation-3](rotation-3.md)).
- **Test.** `TestARotationFromAnOldCopyOfTheFolderWaitsForThoseIssuedSince` and `TestARotationWaitsForARenewalThatALostCopyOfTheFolderMade` in `internal/credentials/enrolment`.
- **Cost.** A name that a failed `issue` only reserved holds up `finish` until it is issued or revoked. `ListHolders` fills `start_ms` and `noted`. `renew` logs one more entry.
