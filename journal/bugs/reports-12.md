# reports-12: expired enrolled voters could not come back by any documented step

- **Found by** a model tester of the failures that operators of similar systems have reported.
- **How it showed.** They advised a revocation and an invitation, which need the log, and the log needed them.
- **Cause.** The advice was the same for every role.
- **Fix.** A voter is told to use `credentials issue --same-holder`, which works with the log stopped or running. The runbook and `renew --all` say so too.
- **Test.** `TestTheAdviceToAnExpiredVoterBringsItBack` in `internal/credentials/enrolment`.
- **Cost.** None.
