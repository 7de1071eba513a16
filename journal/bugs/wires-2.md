# wires-2: a learner that used up a read's time made a booked reference "not found"

- **Found by** a model tester of the clients and connectors.
- **How it showed.** `tally find reference` exited 4 beside three healthy voters, none of which had been asked.
- **Cause.** The learner's denial stood whenever no voter had answered, even if the caller's deadline was why. The voters were asked only after a wait of a second for that same learner.
- **Fix.** Behind a barrier an unconfirmed denial is `ErrUnavailable` ([K11](K11.md)), and so is any whose confirmation the deadline cut short. The wait for the learner is 250 ms at most.
- **Test.** `TestALearnerThatUsesUpAReadsTimeDeniesNothing`.
- **Cost.** While the voters are silent, a "not found" under a freshness is `ErrUnavailable` to a caller whose deadline is under 2 s.
