# witness-5: an upgrade turned a stale learner into a false witness

**Found by** a model tester of the fixes to resume, marks and moves.

**How it showed.** A stale learner of 9bca2f6 copied from restored voters. `tally resume` said to upgrade it, then counted it as a witness, and the log forked.

**Cause.** A learner with no `held` file took its whole log for what it had seen itself.

**Fix.** With no record it has seen nothing, until a barrier shows that the log goes on. The command no longer advises the upgrade. Until the switch the record is always a bound, raised once a second, so what an earlier build copies after going back is in doubt too.
The tester's script expects the old advice, so a copy that differs only in that text was rerun.

**Test.** `TestAnUpgradeMakesNoWitnessOfALearnerThatHasCopiedFromTheSuspects` in `internal/ops/operator`.

**Cost.** Availability: after a power cut with no learner upgraded yet, a true word needs `--no-witnesses`, where upgrading a learner used to do. Nothing on an earlier build's disk tells a current learner from one that has just copied.
The runbook now upgrades some learners right after the first voter, which leaves one step of the upgrade open to that. Until the switch a learner makes one more small sync a second, off the blocks' path. Speed not measured.
