# tills-13: `CoverQuery` told of a frozen account's funds

- **Found by** a model tester of the last fixes to bulk files, by reading.
- **How it showed.** The holder of a mandate learnt what a frozen account covered, where a debit says only `frozen`. A closed account with a credit limit seemed to cover it.
- **Cause.** The query checked the funds, and not the account's state.
- **Fix.** Such an account covers nothing. So `tally bulk` no longer trusts that bound past a line that thaws it.
- **Test.** `TestAnAccountThatCannotBeDebitedCoversNothing`, `TestDebitsKeepTheirOrderOnceTheirAccountIsThawed`.
- **Cost.** A thaw by another sender in the middle of a wave can upset the order of debits with ids, as its payments can ([K14](K14.md)).
