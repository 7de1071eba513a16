# remitters-3: three more commas paid a wrong amount or account

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** Without quotes, `12,5` paid 12.00; `1,200` in an ignored column moved 200 into the amount; and the account `101,500` before a memo paid 101.

**Cause.** The reader joined only cells of the column `amount`, and only with all decimal places.

**Fix.** `doubtCommas` also joins ignored cells, and an account before a memo. A total settles the doubt only if the two readings differ in their amounts.

An account before any other column cannot be judged from the file: `100,101,5000,417` may be from account `100,101`, and so may most rows with short accounts.
So the sender asks whether that account is open, and refuses the row if it is.

**Test.** `TestAnAmountThatItsCommaHasSplitIsNeverPaidInPart` and `TestAnAccountThatItsCommaHasSplitIsNeverPaid` fail without the fixes.

**Cost.** One query for each such account.
