# wallets-6: a frozen account with a small float kept the rest of a file with ids from being paid

- **Found by** a model tester of the last fixes to bulk files and the ledger.
- **How it showed.** Its 25,000 refusals went singly until the ids expired.
- **Cause.** For the owner, the funds were taken from the balance, whatever the account's state.
- **Fix.** A frozen or closed account has no funds.
- **Test.** `TestDebitsOfAFrozenAccountTravelTogether`.
- **Cost.** None.
