# liars-3: one edited field ended `follow` a minute later

**Found by** a model tester, on real processes of e0dc65d7 beside a mock learner.

**How it showed.** A learner said once that an account had a newer entry. Every honest node was then blamed in turn, and the stream exited 3.

**Cause.** Only a newer state hash cleared that unproved claim.

**Fix.** It lasts only while a current node repeats it.

**Test.** `TestOneNodesWordThatAnEntryIsOwedEndsNoStream` failed on e0dc65d7. It went with the code that read that claim: [a stream](../one-stream-of-movements.md) now judges a node by signed sizes alone. `TestANodeIsLeftOnlyWhileItGoesOnOwingEntries` has both of its cases for that rule.

**Cost.** None.
