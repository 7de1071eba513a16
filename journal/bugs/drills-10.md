# drills-10: the runbook's upgrade loop installed a cut binary

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** After a copy to a full disk had failed, the loop put 10 of 42 MB in the program's place.

**Cause.** The loop went on after a failed step.

**Fix.** It ends there, and syncs the copy before it renames it. The loop that fences survivors had the same fault, and could fetch an earlier fence file.

**Test.** `TestNoLoopOfTheRunbooksUsesAFileThatAFailedStepLeft` fails without the fix.

**Cost.** None.
