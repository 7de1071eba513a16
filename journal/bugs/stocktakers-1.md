# stocktakers-1: under rules 1, every healthy node counted as having no state

- **Found by** a model tester of the last fix of [granaries-1](granaries-1.md), which had caused it.
- **How it showed.** Voters went on writing to an archive whose setting had been removed, and idle learners read every head again every 5 s. Nothing was lost.
- **Cause.** A node with no facts was taken for one with no state, and there are none before the switch.
- **Fix.** The replica's view says whether it has a state.
- **Test.** `TestUnderTheFirstRulesALearnerWithAStateNotesWhatIsAgreed` in `internal/testing/oldcluster` fails without the fix. The tester's scripts pass.
- **Cost.** None.
