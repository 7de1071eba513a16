# purses-2: a payroll with ids stopped part-way if each department had a line beyond its means

Partly fixed: after a debit that the account could cover only if earlier ones are refused, its other debits still go singly until the chunk ends.

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** A department got 99, was asked for 500, and paid 99 people. Of 50,500 lines, 31% were paid before the ids expired. 9bca2f6 had paid such files.
- **Cause.** Any credit made the most that an account could hold unknown, so no debit was plainly beyond it.
- **Fix.** A credit raises that bound by its amount.
- **What is left.** An earlier debit may be refused for its payee, so it cannot lower the bound. Reading the funds again at each such debit would slow the files in which many accounts run short side by side. That was judged by counting round trips, and not tried.
- **Test.** `TestDebitsTravelTogetherHoweverTheFileFundsTheirAccounts`. The seeded tests of the order pass unchanged.
- **Cost.** None known. The tester's file took 2.6 s (one run).
