# lectors-2: an unproved history named an index that it did not reach

- **Found by** a model tester of the fix for [ushers-2](ushers-2.md). e0dc65d7 does not have it.
- **Showed** at a learner that was cut off inside a block: index 243, without the payments at 241 and 242.
- **Cause.** The client took an unproved page's index from its certificate.
- **Fix.** It takes the smaller one that the node states.
- **Test.** `TestAShorterPrefixIsNeitherFreshNorLongerThanItsNodeStates`, which fails without the fix. The tester's script passes.
- **Cost.** None.
