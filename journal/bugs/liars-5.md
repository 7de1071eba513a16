# liars-5: any payment passed as the booking of an empty reference

**Found by** a model tester, on real processes of e0dc65d7 beside a mock learner.

**How it showed.** `tally find reference ""` gave a payment that has no reference, as proved.

**Cause.** The client left the check of the text to the node.

**Fix.** It checks the reference by the ledger's own rule before it asks.

**Test.** `TestAnEmptyReferenceIsRefusedBeforeAnyNodeCanAnswerIt` fails on e0dc65d7.

**Cost.** None.
