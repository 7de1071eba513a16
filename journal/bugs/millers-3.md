# millers-3: a successor never starts, as its pruned source can lend no snapshot

- **Found by** a model tester, in a random walk through the runbooks.
- **Showed** with retention on. The source was a surviving voter with no file `carried`, as the runbook leaves it, and a learner among its `peers` held some of the carried entries.
  The new voters waited for its snapshot, and it waited for their entries. `tally resume` exited 3.
- **Cause.** The voter copied what the learner had, and so moved to the learner's certificate. The genesis names only the source's end and the base, so the voter could prove no state, and lent nothing.
- **Fix.** Where entries are carried, a voter without the file takes no block until a source has all that is inherited: a voter at that size, or any node past it (`Voter.AwaitsCarried`, `Offer.HasInherited`).
  It could not finish without such a source anyway. The rule also holds for a voter that is not the source, since a source that is a learner follows the voters. `verify` is unchanged.
- **Test.** `TestAPrunedSurvivorStillLendsItsSnapshotBesideALearnerWithSomeCarriedEntries`, on real processes, seen to fail without the fix. The tester's script passes.
- **Cost.** A surviving voter that lags and has no file begins to copy only when another voter has finished, and may raise `inheritance_missing` meanwhile.
- **Not changed.** A source that is a learner did not move towards another learner in 20 s, nor in the tester's four runs, so learners have no such rule.
  By the code, a pruned source can still stop between the two certificates: if its own file is damaged, or if the only voter with all the entries is lost amid the copy. It then needs that voter back, or a sound file, as the alarm says.
  So does one that an earlier build has already moved.
- **Set aside.** Lending under the stored certificate of the source's end. A snapshot that is taken after the move has no proof under that one, so retention would have had to stand still too.
