# porters-7: `tally follow` of many accounts that is far behind takes gigabytes

- **Found by** a model tester of the clients and connectors.
- **How it showed.** 200 accounts with 1,200 movements each took 1.2 GB, and 63 s before the first line.
- **Cause.** It starts a statement for each account before it yields, and each holds up to seven pages.
- **Fix.** The accounts share one budget of 24 MB, and the more of them are behind, the shorter their pages are. See [one stream of movements](../one-stream-of-movements.md).
- **Test.** `TestAStreamOfManyAccountsYieldsBeforeItHasReadThemAll` in `client`. As an expected failure it had 3,000 movements, which fit in that budget. It now has 60,000, of which it may read what twice that budget holds. 8b2565ed reads them all.
