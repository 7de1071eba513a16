# inventory-10: equal answers of two indexes passed for two voters' agreement

- **Found by** a model tester, by reading.
- **Showed** with a mock in one voter's seat that ignores a query's log time, as an early release does. The client believed it and one true voter,
  though they never named one prefix. A faulty voter could do that outside an upgrade too. It was not shown with real old voters.
- **Cause.** The client dropped the comparison of index and root for such an answer.
- **Fix.** A query's two answers must always be of one prefix.
- **Test.** `TestEqualAnswersOfTwoIndexesAreNoAgreement`.
- **Cost.** Unless two voters in reach can answer at a log time, a query of a busy log may fail with `ErrUnavailable`.
