# wires-1: one lying learner ended a statement beside honest nodes

- **Found by** a model tester of the clients and connectors.
- **How it showed.** It left the lines out of a page, or answered a walk with an index far ahead. `statement` and `follow` exited 6, and blamed the honest nodes.
- **Cause.** A missing line was noticed only after the node had been chosen, and the next step of a walk took the last node's index unchecked.
- **Fix.** Both are checked with the answer, so the next node is asked. `History` refuses a proved entry without its line too.
- **Test.** `TestALearnersFalsePagesAndWalksStopNoStatement`.
- **Cost.** None.
