# payments-4: a payroll with ids stopped part-way for good

- **Found by** a model tester, on the fixes to payments and bulk files.
- **How it showed.** Of 100,000 debits of one account, 33,027 were paid before the other ids passed the horizon. 9bca2f6 had paid all in 1.6 s. After a first fix, debits under a mandate still stopped.
- **Cause.** To keep the file's order among refusals, every debit waited for the one before.
- **Fix.** Before each wave the command reads the funds of its busy accounts. Debits that they cover, or cannot cover, have one result in any order, and travel together. A mandate's holder may not read the balance. It asks whether the account covers the wave, and if not, which of its debits it does. Refused legs would tell it the same.
- **Test.** `TestAPayrollWithIDsTravelsTogetherAndIsRefusedInOrder`, `TestDebitsUnderAMandateTravelTogetherAndAreRefusedInOrder`, `TestDebitsTravelTogetherOnlyWhereTheFundsDecideThem`, `TestOnlyAMandatesHolderLearnsWhatItCovers`. On real processes 100,000 debits under a mandate took 3.5 s, and 2.8 s with the command of 9bca2f6 (one run each).
- **Cost.** A read for each wave, and a few more round trips where a mandated account runs short. Nodes of the third release lack the query, so there such debits go singly. Another sender can still upset the order: see [K14](K14.md).
