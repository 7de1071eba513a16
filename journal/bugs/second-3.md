# second-3: `found` said falsely that a revoked voter had the longest log

Partly fixed: a voter that is retired and not revoked is still preferred as the source. The new voters then raise `inheritance_missing` until it is started. Leave its file out.

- **Found by** a model tester of the later fixes to bulk files, successors and clocks.
- **How it showed.** With the files of a replaced and revoked voter (139 entries) and a full learner (282), `found` refused, and advised restoring the shorter log.
- **Cause.** The fix of [heirs-3](heirs-3.md) preferred any whole voter to a learner as the source.
- **Fix.** A revoked voter is not preferred.
- **Test.** `TestARevokedVoterIsNotPreferredToALearnerWithALongerLog`.
- **Cost.** None.
