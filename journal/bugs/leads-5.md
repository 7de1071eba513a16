# leads-5: a learner gave a handover past its verified index

- **Found by** a model tester of other testers' leads.
- **How it showed.** It was seen once, just after a snapshot. There is no script.
- **Cause.** A snapshot brings all the lender's handovers, and `GetHandovers` gave them all.
- **Fix.** It gives those within the verified prefix, as any node that lags does.
- **Test.** `TestNoHandoverLiesPastTheVerifiedIndex` in `internal/api`.
- **Cost.** None.
