# jurors-5: a voter's clock that stepped ahead blocked a name until that date

- **Found by** a model tester.
- **How it showed.** The clock was nine days ahead for seconds. A name that was revoked or invited meanwhile could not join afterwards.
- **Cause.** That clock dated the revocation or the invitation, and the certificate started after it.
- **Fix.** Tenures end the first case, as in [badges-4](badges-4.md). A join takes no start from an invitation that lies in the future.
- **Test.** `TestAnInvitationThatAFastClockDatedGivesACertificateThatIsValidNow` in `internal/credentials/enrolment`. The tester's script passes in both variants, from a copy that gives `invite` the `--dir` that a used name now takes.
- **Cost.** None. Such a token still lasts until that clock's date.
