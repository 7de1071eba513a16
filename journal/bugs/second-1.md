# second-1: a payroll with ids and a few holds or legs stopped part-way for good

- **Found by** a model tester of the later fixes to bulk files, successors and clocks.
- **How it showed.** With one hold in each 100 of 100,000 lines, under 40% were paid before the ids expired. Legs did the same. 9bca2f6 had paid such files.
- **Cause.** The known funds were dropped at every line that is no transfer or open.
- **Fix.** Every command now adjusts the bounds on the funds by what it could take or add. Only a new credit limit on the account itself drops them. A negative amount, which is refused, no longer raises them.
- **Test.** `TestAPayrollWithIDsTravelsTogetherThoughItHasLegs`, `TestDebitsKeepTheirResultsAmongCommandsThatTravelAlone`, `TestDebitsTravelTogetherAfterAHoldWhileTheFundsCoverThem`.
- **Cost.** 100,000 lines with legs in each 100 took 16.5 s, and 14.9 s with the command of 9bca2f6 (one run each).
