# millers-1: `successor found` took a name that had joined by a token

**Found by** a model tester, on 755a68b5, in 7 of 7 runs.

**How it showed.** A new voter was given the name of a lost or retired voter, or of a learner, that had joined by a token. `found` exited 0, and the successor did not start: the voter called the old notary, or its key was refused.

**Cause.** `found` refuses a used name, but asked only the operator's folder, which has no record of enrolled names. The successor inherits the log's rows under that name.

**Fix.** A fence file has the names that its log lists as holders, and `found` refuses those too. That missed the rows that are inherited from the archive or from carried votes, which [coiners-2](coiners-2.md) fixed.

**Tests.** `TestANewVoterTakesNoNameThatHasJoinedByAToken` fails without the fix and passes with it. The tester's script passes in all three cases.

**Cost.** A fence file grows by those names.
