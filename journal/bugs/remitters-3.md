# remitters-3: three more commas paid a wrong amount or account

- **Found by** a model tester, on real processes of e0dc65d7.
- **How it showed.** Without quotes, `12,5` paid 12.00; `1,200` in an ignored column moved 200 into the amount; and the account `101,500` paid 101.
- **Cause.** The reader joined only cells of the column `amount`, and only with all decimal places.
- **Fix.** `doubtCommas` also joins ignored cells and accounts, by one rule. A total settles the doubt only if the two readings differ in their amounts.
  A first fix asked whether the joined account was open, and so still paid 101 for a mistyped or unopened 101,500. That question is gone.
- **Test.** `TestAnAmountThatItsCommaHasSplitIsNeverPaidInPart` and `TestAnAccountThatItsCommaHasSplitIsNeverPaid` in `internal/ops/bulkfile`.
- **Cost.** `100,101,5000,417` under `from,to,amount,reference` could be from account 100,101. So a comma-separated file with accounts of three digits and numbers for references needs a total, dates or quotes.
