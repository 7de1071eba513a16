# ledger-2: any client could read any balance

Partly fixed: a name that can issue 2⁶³ still learns a balance, but only after it has really paid 2⁶² into that account.

- **Found by** a model tester, on the ledger and the command.
- **How it showed.** 63 refused `legs` commands gave a stranger's balance exactly, by whether each was `overflow` or `overdraft`. After a first fix, the owner of an issuing account could still do that, and leave no trace in the history.
- **Cause.** Accounts were checked in order of appearance, so a stranger's credit came before the submitter's own debit. And one credit could be large enough to overflow any balance.
- **Fix.** All debits are checked first, and a credit over 2⁶² is `overflow` whatever the balance. So the answer depends only on balances of 2⁶² or more.
- **What is left.** A balance has 64 bits, so some credit must be refused for it. A cap on each asset's supply would show that supply, which is the other issuers' balances. A fixed share for each issuing account and credit limit would close it, but takes away range that existing accounts may use.
- **Test.** `TestRefusedLegsTellNothingOfAnothersBalance`, `TestAnOverflowTellsAnIssuerNothingOfAnOrdinaryBalance`. The checker's own ledger has the rules of both versions.
- **Cost.** These are rules of version 3 of the ledger, so they hold once `tally upgrade finish` has been run. A payment or hold over 2⁶² then takes two commands. Speed not measured.
