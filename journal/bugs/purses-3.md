# purses-3: a payroll with ids stopped part-way if posts of holds funded it

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** Each department's hold was posted, and it paid 99 people. Of 50,000 lines, 27% were paid before the ids expired. 9bca2f6 had paid such files.
- **Cause.** A post, a void or a limit does not say what it frees for which account, so the debits went singly.
- **Fix.** The funds are read after such a command. See [purses-8](purses-8.md).
- **Test.** `TestAPayrollTakesFewWavesHoweverItFundsItsBranches`.
- **Cost.** As in [purses-8](purses-8.md).
