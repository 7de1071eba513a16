# operator-12: the changelog's first step of the upgrade kept a node from going back

**Found by** a model tester of the operator's tools.

**How it showed.** A node whose `memory` was set as step 1 said could not start the second release again.

**Cause.** Settings are read strictly, and that release has no such field.

**Fix.** The step now comes after `tally upgrade finish`, and says why.

**Test.** None in the project, since only the changelog's order was wrong. The tester's script, which follows that step on real processes, passes.

**Cost.** None.
