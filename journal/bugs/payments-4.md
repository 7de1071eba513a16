# payments-4: a payroll with ids stopped part-way for good

Partly fixed: debits under a mandate still go one at a time, since their sender cannot read the funds. A long file of those stops when its ids expire, and names the lines that are left.

- **Found by** a model tester, on the fixes to payments and bulk files.
- **How it showed.** Of 100,000 debits of one account, 33,027 were paid before the other ids passed the horizon. 9bca2f6 had paid all in 1.6 s.
- **Cause.** To keep the file's order among refusals, every debit waited for the one before.
- **Fix.** Before each chunk the command reads the funds of its busy accounts. Debits that they cover, or cannot cover, have one result in any order, and travel together. The tester's script now takes 1.6 s.
- **Test.** `TestAPayrollWithIDsTravelsTogetherAndIsRefusedInOrder`, `TestDebitsTravelTogetherOnlyWhereTheFundsDecideThem`.
- **Cost.** A barrier and a read for each chunk. If another sender moves the account's money meanwhile, a later line may be booked where an earlier one is refused.
