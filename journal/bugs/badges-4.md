# badges-4: after one `issue` or `revoke` on a clock that was ahead, the name got no working credential until that date

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** With the clock set right, `renew` and `issue` gave certificates that started in 29 days.
- **Cause.** A new certificate had to start after its name's last revocation, whichever clock had dated that.
- **Fix.** With [the list of keys](../listed-keys.md), its tenure follows that revocation, and its dates need not. `issue`, `renew` and `rotate-ca begin` still refuse over a day ahead of the voters.
- **Test.** `TestANameThatAFastClockRevokedWhileNoVoterAnsweredWorksAgain`, `TestARenewalMendsACertificateThatStartsInTheFuture` and `TestANameThatAFastClockIssuedWorksAgainAfterARevocation` in `internal/credentials/enrolment`.
- **Cost.** Nodes and clients of earlier releases read no tenure, and so take such a certificate for revoked. So `revoke` in the folder also refuses over a day ahead of the voters.
  That check had been deleted with its test, as a model reviewer noticed. `TestAClockDaysAheadOfTheVotersRevokesNothingInTheFolder` is back unchanged, and was seen to fail without it.
