# streams-1: behind a handover, a learner set its log aside though another held every entry

- **Found by** a model tester of the feed's last fixes.
- **How it showed.** Two learners came back after a replacement. The one ahead needed over 8 s to reach the handover, and the other took a snapshot.
- **Cause.** Since [leads-1](leads-1.md), a learner that is short of the newest epoch is not asked. Its 8 s to send ran out all the same, and it kept other learners from being called.
- **Fix.** The wait goes on while that holder's log grows towards the handover, or bytes of a range arrive from it (`grace`). Both can be faked, so all such waiting
  is capped at ten minutes until a voter holds the next entry again. A holder that cannot prove anything yet no longer ends the search for others.
- **Test.** `TestALearnerWaitsForAHolderThatIsGettingThereButNotForGood`. The tester's script passes.
- **Cost.** A liar can put off a snapshot by ten minutes. An honest holder that needs longer, or shows no progress for 8 s, is still given up.
