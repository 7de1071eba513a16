# linesmen-1: a split account was paid beside some currencies, or a faulty reference

- **Found by** a model tester of the fix of [weighers-2](weighers-2.md).
- **How it showed.** `100,101,500,75 kr` paid 500 to account 101, and so did `75 zł`, `75 VES` and `０７５`. So did `100,101,500,75,,2027-01-05`, whose other reading has a date and no reference. The model that fixed it saw the same gap for `100,102,1,200 kr`, which paid 1.
- **Cause.** A sum could have only ASCII digits, a sign that Unicode calls one, or a code on an old list. And the other reading was dropped if any cell but the amount made it invalid.
- **Fix.** `sum.go` owns what a sum looks like, with signs made of letters, newer codes and the digits of any script. A reading is judged by what it would pay, whether or not its reference and date would be taken.
- **Tests.** `TestNoCurrencyOrScriptHidesASplitCell` and `TestNoFaultOfAReferenceOrDateHidesASplitAccount` failed without the fix. The tester's script now passes.
- **Cost.** A memo or reference such as `RM 75` needs quotes or a total wherever `75` did, and a hold wherever a transfer did. Over 300 variants of five ordinary files gave the same results before and after.
- **Then left open.** `75 euros`, `0.5 BTC`, `75k` and `Q75` have the shape of `2 chairs`, `4B` and `Q1`, and are taken for text. One test for all, that the cell holds a number, would refuse `100,101,500,INV-417` and most files like it. So the signs are a list, and a list has an end. Since [reckoners-1](reckoners-1.md), `R75` and `RM75` are text again.
- **Ended** by [a rule](../files-by-reference.md), which replaces the fix and the tests above. A control total is required, and nothing is guessed about sums. See `TestNoAmountHidesASplitAccount`.
