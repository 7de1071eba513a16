# stewards-9: an audit called a sound archive tampered with, after a give-up

**Found by** a model tester of the operator's tools, by reading. A model fixer reproduced it.

**How it showed.** A node saved the last packs of a given-up range again. The audit then called the next head "damaged or tampered with", and the node rewrote every later head that it held.
A node whose listing of `given-up/` failed once did the same. An audit whose own listing failed called a given-up range a fault.

**Cause.** A head sums up the ids of all packs before it, and says "any id" for what was lost when it was written. So two true heads can differ, but writer and audit allowed for only one such case.
Three failed listings were taken to mean that nothing was given up.

**Fix.** Both use one rule, `builtOn`. A head stands if it has the same trees as the one before, and differs only where one of the two says "any id". Where it is the more exact one,
it must cover the ids of every pack that is left, so it can hide none. A writer that cannot list applies that rule to every pack, and an audit that cannot list gives no verdict.

**Test.** `internal/storage/archive/standin_test.go`, and `TestNoVerdictIsGivenOnALossWhileItIsUnknownWhatWasGivenUp` in `internal/ops/audit`.

**Cost.** At such a head, the start of each earlier head is read once more. Not measured. No change of format; a node of an earlier release may still rewrite heads.
