# witness-1: `tally resume` went on past a learner whose issuing CA was newer than the disks

**Found by** a model tester of the fixes to resume, marks and moves.

**How it showed.** The site went back to copies from before `tally credentials delegate`. A branch that had enrolled since, and could only dial out, held a later payment. The command called it silent and resumed, and the money was spent twice.

**Cause.** The restored voters refuse that learner's handshake before they know its name, as they must a stranger's. The commands that had made it unknown to them left no certificate in the operator's folder.

**Fix.** Every `tally credentials` command that a voter serves, and `tally move`, now leaves that voter's newest certificate in the folder, as `replace` and `status` did. So the folder vetoes disks from before a new CA or a new address.
Since [K7](K7.md), such a learner is heard from any folder. Also, a learner's claim without a certificate is now kept in the folder even when the command stops at another objection.

**Test.** `TestTheFolderVetoesDisksFromBeforeAChangeThatHidesLearnersFromThem` and `TestTheFolderKeepsALearnersClaimBesideAnotherObjection` in `internal/ops/operator`.

**Cost.** One more call in each of those commands.
