# tills-11: a payroll with ids that funded its accounts as it went stopped part-way

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** Each account was funded by one line, and paid 99 people in the next ones. Of 100,000 lines, 18% were paid before the ids expired. 9bca2f6 had paid such files.
- **Cause.** A credit never raised the funds that an account was known to have, so its debits went one at a time.
- **Fix.** The funds are read once the credit is saved. That replaced a first fix, which counted on credits: see [purses-8](purses-8.md).
  An owner whose balance could not be read was held to any mandate that it had given itself. Its funds are now unknown (`TestDebitsKeepTheirOrderWhenTheBalanceCannotBeRead`).
- **Test.** `TestAPayrollTakesFewWavesHoweverItFundsItsBranches`, `TestWhatAFilePaysInIsSpentTogetherUpToTheMandate`, and the seeded `TestDebitsKeepTheirResultsWhetherACreditIsBookedRefusedOrWasSavedBefore`.
- **Cost.** As in [purses-8](purses-8.md).
