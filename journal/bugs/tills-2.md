# tills-2: a file with ids under a mandate stopped part-way if it had a few holds

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** With one large hold in each 100 of 100,000 lines, 18% were paid before the ids expired. 9bca2f6 had paid such files.
- **Cause.** The holder of a mandate asked only whether the funds covered the transfers and opens. Holds, legs and returns were then taken out of that sum.
- **Fix.** It asks again after each hold, for the debits that are then ready. See [purses-8](purses-8.md).
- **Test.** `TestDebitsUnderAMandateTravelTogetherThoughHoldsTakeMore`, `TestDebitsTravelTogetherAfterAHoldWhileTheFundsCoverThem`.
- **Cost.** As in [purses-8](purses-8.md).
