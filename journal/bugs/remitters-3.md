# remitters-3: three more commas paid a wrong amount or account

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** Without quotes, `12,5` paid 12.00; `1,200` in an ignored column moved 200 into the amount; and the account `101,500` before a memo paid 101.

**Cause.** The reader joined only cells of the column `amount`, and only with all decimal places.

**Fix.** `doubtNumbers` also joins ignored cells, and an account before a memo. A total settles the doubt only if the two readings differ in their amounts.

**Still open.** An account that is typed with a comma before any other column is not doubted. `100,101,5000,417` would otherwise be refused, as perhaps from account `100,101`, and so would most files with short accounts and numeric references.

**Test.** `TestAnAmountThatItsCommaHasSplitIsNeverPaidInPart` fails on e0dc65d7. `TestAnAccountThatItsCommaHasSplitIsNeverPaid` is the expected failure.

**Cost.** None.
