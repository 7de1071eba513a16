# badges-4: after one `issue` on a clock that was ahead, the name got no working credential until that date

Partly fixed: a name that such a host revokes with `--dir` while no voter answers stays revoked until that date. The host then has no second clock, and a revocation in `ca.pem` is never taken back.
So does a revoked name whose early certificate was logged before rules 3, since a voter of 9bca2f6 would revoke it by the start alone.

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** With the clock set right, `renew`, and also `revoke` and `issue`, gave certificates that started in 29 days. The one `issue` ran from a build with a settable clock.
- **Cause.** Nothing compared the operator's clock with the voters'. A renewal kept the start, and a revocation of the name reaches up to it.
- **Fix.** `issue`, `renew`, `revoke --dir` and `rotate-ca begin` refuse over a day ahead of the voters. A renewal does not keep a start that is in the future. The log notes such a certificate by its serial number, and revokes it by that with its name. `TestNothingIsSignedByAClockOverADayAheadOfTheVoters` in `internal/ops/site` shows the refusal.
- **Test.** `TestARenewalMendsACertificateThatStartsInTheFuture`, `TestANameThatAFastClockIssuedWorksAgainAfterARevocation` and `TestAClockDaysAheadOfTheVotersRevokesNothingInTheFolder` in `internal/node/enrolment`.
- **Cost.** `revoke --dir` waits up to 2 s for a voter's clock. A holder's row and `Holder` in the API have `noted`, which 9bca2f6 ignores.
- **Reproducer.** It demanded that the first `issue` succeed. It was rerun from a copy that issues again, on the right clock, after the refusal, and keeps every later check.
