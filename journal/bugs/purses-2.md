# purses-2: a payroll with ids stopped part-way if each department had a line beyond its means

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** A department got 99, was asked for 500, and paid 99 people. Of 50,500 lines, 31% were paid before the ids expired. 9bca2f6 had paid such files.
- **Cause.** The funds were foreseen for a whole chunk. After one debit that they did not decide, all the account's others went singly.
- **Fix.** They are read before each wave, as in [purses-8](purses-8.md). Such a debit only starts the next wave.
- **Test.** `TestDebitsTravelTogetherAfterOneThatTheFundsDoNotDecide`, `TestAPayrollTakesFewWavesHoweverItFundsItsBranches`.
- **Cost.** As in purses-8.
