# access-13: a credential for 364 days renewed itself, and an admin revoked itself

- **Found by** a model tester of the front door (API, credentials and enrolment).
- **How it showed.** A renewal moved the end of the first. The second took its own serial number.
- **Cause.** The lifetime counted the day of backdating and the wait for the join. Only names were compared.
- **Fix.** The lifetime counts from the issue, a short invitation's end is kept short of a year, and its row's lifetime rules at a renewal. The caller's own serial number is refused.
- **Test.** `TestACredentialForADayLessThanAYearEndsThen` and `TestNoAdminRevokesItsOwnSerialNumber` in `internal/credentials/enrolment`.
- **Cost.** A lifetime from `issue` within ten minutes of a year counts as a year.
