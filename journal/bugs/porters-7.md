# porters-7: `tally follow` of many accounts that is far behind took gigabytes

Fixed. See [branches](../branches.md).

- **Found by** a model tester of the clients and connectors.
- **How it showed.** 200 accounts with 1,200 movements each took 1.2 GB, and 63 s before the first line.
- **Cause.** It started a statement for each account before it yielded, and each held up to seven pages of 500.
- **Fix.** The accounts share one budget of 8,192 movements, so more accounts get shorter pages. Each holds one page and reads one ahead. One walk back finds where all of an account's pages start.
- **Test.** `TestAStreamOfManyAccountsYieldsBeforeItHasReadThemAll` in `client`. Its backlog was 3,000 movements, which is within that budget, and is now 60,000, of which under half may be read.
- **Cost.** More calls for a long backlog of many accounts. Every account that has moved must still show its first movement before any is given, which is about 5 KB each.
