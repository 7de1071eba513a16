# purses-1: a payroll with ids whose branches paid under 16 people stopped part-way

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** The treasury funded a branch, which paid 14 people and returned the rest. Of 32,000 lines, 31% were paid before the ids expired. 9bca2f6 had paid such files.
- **Cause.** Funds were read only for an account with 16 debits, so these went singly, and each branch waited for the last.
- **Fix.** Before each wave they are also read for the first 32 accounts that the chunk funds and that have two debits ready. See [purses-8](purses-8.md).
- **Test.** `TestAPayrollTakesFewWavesHoweverItFundsItsBranches`.
- **Cost.** Those debits now travel together, so another sender can upset their order, as in [K14](K14.md).
