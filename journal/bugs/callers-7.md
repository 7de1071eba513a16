# callers-7: `tally statement --until` said that an open account was not open

- **Found by** a model tester of the clients and connectors.
- **How it showed.** It exited 4 for a second after the account was opened.
- **Cause.** With `Until`, any state past it would do, whatever the caller's freshness.
- **Fix.** If the account is not open there, it is asked for again with that freshness.
- **Test.** `TestANewAccountHasAStatementOfAnEarlierPeriod`.
- **Cost.** None.
