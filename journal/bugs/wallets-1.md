# wallets-1: a payroll with ids stopped part-way if legs funded branches of under 16 people

- **Found by** a model tester of the last fixes to bulk files and the ledger.
- **How it showed.** Of 30,000 lines, 60% were paid before the ids expired. 9bca2f6 had paid such files.
- **Cause.** Funds were read only for accounts that looked busy. The debits of others went singly, and each branch waited for the last.
- **Fix.** Once a chunk has taken 16 waves, every account counts as busy, whatever the file's shape.
- **Test.** `TestSmallBranchesThatWaitForEachOtherGoSinglyOnlyAtFirst`.
- **Cost.** From then on those debits travel together, so another sender can upset their order, as in [K14](K14.md). The run names them. It now also does if the later debit had seemed beyond the funds, a gap that the tester saw by reading (`TestADebitThatLosesItsFundsToOneThatSeemedBeyondThemIsNamed`).
