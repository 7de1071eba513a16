# liars-7: `return` stayed with a learner that gave one movement a page

**Found by** a model tester, on real processes of e0dc65d7 beside a mock learner.

**How it showed.** A search of 2 s was still running after 120 s.

**Cause.** Only statements left a node that makes no headway.

**Fix.** `Reader.History` leaves one that has given nothing but short pages for 10 s, which serves every walk. `return` passes one barrier, and not one for each page.

**Test.** `TestAWalkThroughAHistoryLeavesALearnerThatCutsEachPage` fails on e0dc65d7.

**Cost.** None.
