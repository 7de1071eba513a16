# heralds-1: a herd takes snapshots, though a busy learner holds every entry

- **Found by** a model tester of the newest fixes of the feed.
- **How it showed.** Learners return together to voters that have pruned, and the one holder has a narrow uplink. At 4 Mbit/s, 15 of 24 set their logs aside for a snapshot, and so have a hole. With no limit none did. The archive has the entries, and no answer was wrong.
- **Cause.** A holder with no room for a range earned no grace. More often the link to it was down for a moment, broken or hung up by the canvass, and the next look found no holder.
- **Fix.** A learner with no room follows its refusal with a second one, under a serial that earlier releases pass over. That earns grace, as an arriving range does, and a plain refusal earns none. Grace now outlasts the link by up to 8 s. The limit of ten minutes in all stays.
- **Test.** `TestALearnerWaitsForAHolderThatIsBusy` in `internal/feed/mesh` was the expected failure. Two new cases of `TestALearnerWaitsForAHolderThatIsGettingThereButNotForGood` failed without the fix.
  On real processes, with 24 learners, 6 MB of log and a holder at 4 Mbit/s, 11 had taken a snapshot after 80 s. With only the word that it is busy, 13 and 10 had, and with the whole fix 1, in one run. The others were still copying.
- **Cost.** A snapshot may come 8 s later. A faulty learner can delay one by ten minutes by saying that it is busy, as it could by trickling a range.
- **The second cause.** That one learner had no link to the holder when its 4 s ended. The wait for a first answer was shorter than a dial's own limit, so a slow holder was taken for a silent one.
  The same made `TestALearnerFindsTheOneHolderInALargeRosterBeforeItTakesASnapshot` fail on a starved host.
- **The second fix.** A learner counts as silent only once a call to it has failed, or after 20 s. Its 8 s to send start at its first answer.
  `TestALearnerWaitsForAHolderThatIsSlowToAnswer` and `TestAHolderThatAnswersLateHasTheUsualTimeToSend` fail without that.
- **Its cost.** Beside a learner that is paused, or whose packets are dropped, a snapshot waits for the dial's 10 s, not 4.

The last fix was ported from the [work that is set aside](../set-aside.md), once its tests had failed without it. The tester's case on real processes was not run again.
