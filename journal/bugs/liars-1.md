# liars-1: `follow` of two accounts went silent

**Found by** a model tester, on real processes of e0dc65d7 beside a mock learner.

**How it showed.** A learner repeated one true, old balance of one account. The stream printed nothing for either, and did not end.

**Cause.** It went as far as the least proved index, and judged the node by the greatest.

**Fix.** Each account is asked for at least the greatest index proved so far, so an older answer fails like any false one.

**Test.** `TestOneAccountsOldAnswerHoldsBackNoStream` fails on e0dc65d7.

**Cost.** None.
