# outside-5: a statement was written with no error and did not verify

- **Found by** a model tester of the promises, from outside.
- **How it showed.** Its handovers were out of order, if another call learned of a change meanwhile.
- **Cause.** `write` called itself, and looked at the trust again.
- **Fix.** It looks once.
- **Test.** `TestAStatementsHandoversStayInOrderWhileTheTrustMovesOn`.
- **Cost.** None.
