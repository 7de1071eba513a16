# second-1: a payroll with ids and a few holds or legs stopped part-way for good

- **Found by** a model tester of the later fixes to bulk files, successors and clocks.
- **How it showed.** With one hold in each 100 of 100,000 lines, under 40% were paid before the ids expired. Legs did the same. 9bca2f6 had paid such files.
- **Cause.** The known funds were dropped at every line that is no transfer or open.
- **Fix.** The funds are read again after such a line. See [purses-8](purses-8.md).
- **Test.** `TestAPayrollTakesFewWavesHoweverItFundsItsBranches`, `TestDebitsKeepTheirResultsAmongCommandsThatTravelAlone`, `TestDebitsTravelTogetherAfterAHoldWhileTheFundsCoverThem`.
- **Cost.** As in [purses-8](purses-8.md).
