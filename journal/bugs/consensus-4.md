# consensus-4: in a successor, clients took a learner's word for balances and barriers

**Found by** a model tester of consensus and recovery.

**How it showed.** A learner answered `Barrier` as unimplemented, and made a balance up. In a successor, `tally balance` printed it and exited with 0.

**Cause.** `found` drew a whole new nonce, which lost the prefix that says under which rules the cluster was born.

**Fix.** The successor's nonce keeps that prefix. A cluster that had none is covered by [money-5](money-5.md), and so is a successor that an earlier release founded.

**Test.** `TestASuccessorIsBornUnderItsAncestorsRules`.

**Cost.** None.
