# settled-1: the losing side of a fork halted a successor's nodes

- **Found by** the loop of cluster tests, in `TestALearnerOfAShorterAndEarlierHistoryJoinsOnlyByGivingItUp` at 368a312e.
- **How it showed.** A successor had been founded to settle on one of two histories. A learner of the chosen one halted on `conflict` seven seconds after the other side's learner had. No answer was wrong.
- **Cause.** The other learner showed its last certificate, which the predecessor had signed. That contradicts the inherited log, and any two such certificates halted a node.
- **Fix.** A node that holds the whole inherited log, or a certificate of the successor, ignores a predecessor's certificate. The node on the other side still halts and keeps the evidence.
- **What is left.** A node that holds only a part of the inherited log cannot tell which side it is on, and halts.
- **Test.** `TestOnlyTheSuccessorsOwnForkHaltsANodeThatHoldsTheChosenHistory`.
