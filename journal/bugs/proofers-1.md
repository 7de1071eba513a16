# proofers-1: more ordinary labels are refused as sums

- **Found by** a model tester of the mend of [reckoners-1](reckoners-1.md). The fix of [linesmen-1](linesmen-1.md) brought it.
- **How it showed.** The memo `Re: 1042`, and references such as `R/1001` and `1001-R`, had a row refused that the last release paid rightly. Nothing was sent.
- **Cause.** The marks between a word and its digits are dropped before the word is looked up among the currencies' signs.
- **Fix, in part.** `Re` is no sign any more, so a split account before `Re 1` is paid wrongly, as in the last release. No new tester has tried that. The rest is open, and the changelog has the step.
- **Why the fix of linesmen-1 stays.** Without it `75 kr` pays a wrong account, which is worse than a refusal that names its remedy.
- **Tests.** `TestAMemoThatBeginsWithReIsNoSum` was seen to fail without the fix. `TestALabelWithAMarkIsNoSum` is expected to fail.
- **Ended** by [a rule](../files-by-reference.md), which replaces the fix and the tests above. Nothing is guessed about sums. See `TestARowIsRefusedOnlyForAnotherReadingWithTheSameTotal`.
