# second-3: `found` preferred a retired voter to a learner with a longer log

- **Found by** a model tester of the later fixes to bulk files, successors and clocks.
- **How it showed.** With the files of a replaced and revoked voter (139 entries) and a full learner (282), `found` refused, and advised restoring the shorter log. If that voter was not revoked, the successor waited for it.
- **Cause.** The fix of [heirs-3](heirs-3.md) preferred any whole voter to a learner as the source.
- **Fix.** Only a voter that is not revoked, and has a seat at the end of the longest log, is preferred.
- **Test.** `TestARevokedVoterIsNotPreferredToALearnerWithALongerLog` and `TestARetiredVoterIsNotPreferredToALearnerWithALongerLog`.
- **Cost.** None.
