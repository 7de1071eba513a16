# tellers-8: `tally return` of the newest payment needed the archive

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** With older movements pruned and the archive away, every try exited 3.

**Cause.** It asked for 1,000 movements at once.

**Fix.** It reads what the nodes hold first, and turns to the archive only past that.

**Test.** `TestOnlyTheReturnOfAPrunedPaymentNeedsTheArchive` fails on e0dc65d7.

**Cost.** None.
