# lectors-1: a lying learner passed an old prefix as fresh

- **Found by** a model tester of the fix for [ushers-2](ushers-2.md). e0dc65d7 does not have it.
- **Showed** as "not found" from `tally entry --max-staleness 5s`, for a payment of 12 s before.
- **Cause.** The client proved a shorter prefix's root, and took its log time on the node's word.
- **Fix.** Such a prefix has no log time, and meets no limit on staleness. The client then tries a barrier.
- **Test.** `TestAShorterPrefixIsNeitherFreshNorLongerThanItsNodeStates`, which fails without the fix. The tester's script passes.
- **Cost.** The command prints "log time unknown" for it.
