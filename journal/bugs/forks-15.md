# forks-15: a move freed the turn to change a notary

**Found by** a model tester of forks and notaries.

**How it showed.** A `tally move` landed between two `tally notary replace`, and both voters gave up their keys.

**Cause.** Any new epoch ended the turn.

**Fix.** That of [drills-4](drills-4.md), which needs no turns.

**Test.** `TestNoFaultAtAnyStepOfAChangeOfNotaryNeedsAnOperator` in `internal/testing/sim`.

**Cost.** As there.
