# mirrors-8: with the voters down, a learner kept a statement waiting without end

**Found by** a model tester of the fixes to the client.

**How it showed.** It went back one index at a time, beside an honest learner.

**Cause.** When no voter answered, the walk went back to the same learner.

**Fix.** A walk that has outlasted the patience at one node moves the reader on to the next.

**Test.** `TestAStatementLeavesALearnerThatMakesNoHeadway` in `client`.

**Cost.** A long honest walk changes nodes too. If every honest node is slower than the hedges, the race can still lead back to the liar, for another patience each time.
