# purses-3: a payroll with ids stopped part-way if posts of holds funded it

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** Each department's hold was posted, and it paid 99 people. Of 50,000 lines, 27% were paid before the ids expired. 9bca2f6 had paid such files.
- **Cause.** A post, a void or a limit does not say what it frees for which account, so the debits went singly.
- **Fix.** If the lines after such a command would take over 16 round trips, the chunk ends with it, and the next reads the funds again.
- **Test.** `TestDebitsTravelTogetherHoweverTheFileFundsTheirAccounts`.
- **Cost.** More chunks. The tester's file took 17 s, and 10 s with the command of 9bca2f6 in the tester's run (one run each).
