# estates-2: one survivor's list of revocations locked a surviving voter out of its successor

- **Found by** a model, as a lead. A model fixer showed it on real processes, with a learner's file that it had edited.
- **How it showed.** The learner's list named the surviving voter. `found` gave that voter its seat, and revoked it in the new `ca.pem`.
- **Cause.** The fix of [wardens-1](wardens-1.md) takes every survivor's list, and nothing proves one.
- **Fix.** `found` refuses, and changes nothing, if only such a list revokes a voter that keeps its seat. It refuses a revoked source too ([estates-1](estates-1.md)). Both messages say how to drop a false list.
- **Other holders are still revoked on a survivor's word,** as the manual says. A node keeps no proof of a revocation, and the lists are there for those whose entries are lost.
  Dropping the lists would let revoked holders back in, while a false one costs a new credential.
- **Test.** `TestNoSurvivorsListLocksOutAVoterThatKeepsItsSeat` in `internal/ops/successor`, which was seen to fail without the fix.
- **Cost.** None.
