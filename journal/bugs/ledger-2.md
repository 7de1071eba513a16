# ledger-2: any client could read any balance

- **Found by** a model tester, on the ledger and the command.
- **How it showed.** 63 refused `legs` commands gave a stranger's balance exactly, by whether each was `overflow` or `overdraft`.
- **Cause.** Accounts were checked in order of appearance, so a stranger's credit came before the submitter's own debit.
- **Fix.** All debits are checked first. To reach an `overflow`, a submitter must now be able to pay nearly 2⁶³, which only the owner of an issuing account, or a name with such a credit limit, can.
- **Test.** `TestRefusedLegsTellNothingOfAnothersBalance`. The checker's own ledger has both orders, by version.
- **Cost.** It is a rule of version 3 of the ledger, so it holds once `tally upgrade finish` has been run. Speed not measured.
