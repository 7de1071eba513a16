# wallets-3: a busy account's payees crowded others out of the search, and a line was paid twice

- **Found by** a model tester of the last fixes to bulk files and the ledger.
- **How it showed.** A fee that was collected by hand under a mandate was taken again by a file that also paid 300 people from a busy account.
- **Cause.** The last narrowing of [K14](K14.md) put the payees of busy accounts into the same 256 places as those of unreadable ones.
- **Fix.** Each of the two groups has its own places and movements.
- **Test.** `TestABusyAccountsPayeesDoNotCrowdOutThoseOfAnUnreadableOne`.
- **Cost.** Up to 48,000 movements are read, and not 32,000. Not measured.
