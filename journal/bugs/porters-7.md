# porters-7: `tally follow` of many accounts that is far behind takes gigabytes

Open: memory grows with the number of accounts that are behind.

- **Found by** a model tester of the clients and connectors.
- **How it showed.** 200 accounts with 1,200 movements each took 1.2 GB, and 63 s before the first line.
- **Cause.** It starts a statement for each account before it yields, and each holds up to seven pages.
- **Fix.** None.
- **Test.** `TestAStreamOfManyAccountsYieldsBeforeItHasReadThemAll` in `client` is expected to fail.
- **What is left.** No code was tried. Reading in windows of the log would bound the memory, but links lead back, so each window would seek from every account's newest movement again. Nothing is wrong or lost, and fewer accounts for each follower avoid it.
