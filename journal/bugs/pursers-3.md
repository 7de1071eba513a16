# pursers-3: a resumed file with thousands of accounts repeats a payment between two quiet ones

Ended by [named batches](../bulk-sender.md). See `TestAnInterruptedFileIsComparedHoweverManyAccountsItHas`. The notes below are from before that.

- **Found by** a model tester of the fixes to bulk files.
- **How it shows.** A file of 30,000 lines, each with its own accounts, is interrupted, and its last line is paid by hand. The same command pays it again, and says that it could not compare all.
- **Cause.** The allowance of a side reaches some 6,000 accounts.
- **Why it stays.** The fix of [pursers-2](pursers-2.md) would end it. But every resumed payroll would then ask for each payee's history, which by arithmetic takes a quarter of an hour for 150,000 at a round trip of 50 ms.
- **Test.** `TestAnInterruptedFileIsComparedHoweverManyAccountsItHas` in `internal/ops/cli` is expected to fail.
