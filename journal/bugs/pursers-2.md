# pursers-2: new files between quiet accounts were refused as too long to compare

Partly fixed: not where the accounts share earlier commands of many legs.

- **Found by** a model tester of the last fix of [K14](K14.md), which had caused it.
- **How it showed.** 14,000 lines between new accounts exited 4. A daily file of 1,000 legs slowed to 20 s, and the fifth exited 4. At 9bca2f6 both were paid within a second.
- **Cause.** All accounts of a side shared one allowance, and each cost 16 of it. A command is fetched and counted again for each of its accounts.
- **Fix.** In a new file, each account brings the allowance for its first page.
- **Test.** `TestANewFileBetweenThousandsOfQuietAccountsIsPaid` in `internal/ops/cli` fails without the fix.
- **Cost.** One request for each account of one side, eight at a time. A file with references or a `--batch` makes none.
- **What is left** has the cause and the expected failure of [cashiers-6](cashiers-6.md). K14's fix was kept, since the old bug paid twice.
