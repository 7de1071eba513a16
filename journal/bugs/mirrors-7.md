# mirrors-7: one false bit from a learner ended a statement on an upgraded cluster

**Found by** a model tester of the fixes to the client.

**How it showed.** The statement failed with "nothing shows the balance before it", beside honest nodes.

**Cause.** The client took a node's word that the first movement lay after the switch, and so held a balance.

**Fix.** It reads that movement with its proofs. Unless they show it, the balance is summed from the opening.

**Test.** `TestAStatementTakesNobodysWordThatItStartsAfterTheSwitch` in `client`.

**Cost.** One more read for a long statement on a cluster that began before the switch.
