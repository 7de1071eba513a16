# liars-1: `follow` of two accounts went silent

**Found by** a model tester, on real processes of e0dc65d7 beside a mock learner.

**How it showed.** A learner repeated one true, old balance of one account. The stream printed nothing for either, and did not end.

**Cause.** It went as far as the least proved index, and judged the node by the greatest.

**Fix.** The stream turns to the next node after any answer that is older than one of an earlier round. The first fix refused such an answer, and brought [ushers-3](ushers-3.md).

**Test.** `TestOneAccountsOldAnswerHoldsBackNoStream` fails on e0dc65d7.

**Cost.** None.
