# wires-10: a learner kept a statement waiting without end

- **Found by** a model tester of the clients and connectors.
- **How it showed.** It answered each step of a walk at once, and went back by one index.
- **Cause.** Each step had a patience of its own, and the walk had none.
- **Fix.** A walk that has outlasted the patience goes on at a voter. If none answers in 6 s, it goes back to the learners for as long again.
- **Test.** `TestALearnerCannotDragOutAWalk`.
- **Cost.** The voters also serve the rest of an honest walk of over ten seconds.
