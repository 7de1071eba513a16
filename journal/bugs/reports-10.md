# reports-10: in an enrolled cluster, `successor found` made the survivors unreachable

- **Found by** a model tester of the failures that operators of similar systems have reported.
- **How it showed.** `tally resume` could not shake hands with a survivor, and `delegate` ran out of time.
- **Cause.** `found` revokes the lost voters, and so the issuers of their certificates: see [reports-5](reports-5.md). `delegate` waited 15 s for renewals.
- **Fix.** That of reports-5. `delegate` gives its wait a third of its time at most, and the runbook names it.
- **Test.** `TestAClientTakesAListedServerWhoseIssuerIsRevoked` in `internal/credentials/enrolment`. The report has no script; access-8's second script takes the same steps.
- **Cost.** As for reports-5.
