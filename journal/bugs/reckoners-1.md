# reckoners-1: files with references such as R1001 were refused

- **Found by** a model tester of the fix of [linesmen-1](linesmen-1.md), which brought it.
- **How it showed.** Under `from,to,amount,reference`, the row `100,101,1250,R1001` was refused, since its from could be 100,101. So were `KD1002` and `SR1003`. The last release paid them. Nothing was sent.
- **Cause.** `R`, and two or more capitals that are a currency's sign, made a sum of the digits straight after them.
- **Fix.** Capitals straight before plain digits are a label, unless they are a currency's code.
- **Test.** `TestCapitalsStraightBeforeDigitsAreALabel` failed without the fix.
- **Cost.** It reopens a part of linesmen-1: `100,101,500,R75` pays 500 to account 101 though account 101,500 was meant, as in the last release. So `R75` and `RM75` moved from `TestNoCurrencyOrScriptHidesASplitCell` to that bug's expected failure. The test has `R 75`, `RM 75`, `R75.50`, `RM75.50` and `EUR75` in their place.
- **Still refused.** `P 1004` and `S.12` have the shape of `R 75` and `Rs.75`. Such a row needs `--total`. So the tester's script still reports one of its eight rows, `P 1004`.
