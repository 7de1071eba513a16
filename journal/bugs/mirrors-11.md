# mirrors-11: a learner dragged out a statement by its pages

**Found by** a model tester of the fixes to the client.

**How it showed.** It cut each page to one movement, and answered before any hedge.

**Cause.** As in [mirrors-8](mirrors-8.md): each read had a patience of its own, and the reader stayed with that node.

**Fix.** A stretch whose cut pages have outlasted the patience moves the reader on to the next node.

**Test.** `TestAStatementLeavesALearnerThatMakesNoHeadway` in `client`.

**Cost.** As for mirrors-8.
