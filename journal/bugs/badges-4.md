# badges-4: after one `issue` on a clock that was ahead, the name got no working credential until that date

Partly fixed: if no voter answered such an `issue`, and the name is then revoked instead of renewed, it stays revoked until that date. So does a name that such a host revokes with `--dir`.

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** With the clock set right, `renew`, and also `revoke` and `issue`, gave certificates that started in 29 days. The one `issue` ran from a build with a settable clock.
- **Cause.** Nothing compared the operator's clock with the voters'. A renewal kept the start, and a revocation of the name reaches up to it.
- **Fix.** `issue`, `renew` and `rotate-ca begin` refuse over a day ahead of the voters. A renewal does not keep a start that is in the future. `TestNothingIsSignedByAClockOverADayAheadOfTheVoters` in `internal/ops/site` shows the refusal.
- **Test.** `TestARenewalMendsACertificateThatStartsInTheFuture` in `internal/node/enrolment`.
- **Cost.** None beyond the refusal.
- **Reproducer.** It demanded that the first `issue` succeed. It was rerun from a copy that issues again, on the right clock, after the refusal, and keeps every later check.
