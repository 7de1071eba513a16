# moments-1: a second life leaves a false quorum in its journal, and the log forks

- **Found by** a model that read the code for other cases of [sim-1](sim-1.md). It was shown in the simulator only, on the code before the fix. By reading, e0dc65d7 has it too.
- **Showed** as a second entry at one index. A voter certified the leader's proposal, went back to a snapshot, and got the third voter's hedge for that slot. Its notary was emptied before it could object.
- **Cause.** A request carries its sender's answer, so the receiver took that and its own as a quorum at once, and journaled the next step. No notary had recorded its own answer.
  The next start knew of no loss, and answered from that step. A proposer jumps to any later step, even an unproven voter's, so the two others decided the hedge.
- **Fix.** A proposer counts its own recorder's answer only once the notary has recorded it.
- **Test.** `TestASecondLifeLeavesNoFalseQuorumInItsJournal`, which was seen to fork without the fix.
- **Cost.** One more sync and call in each step of a hedge, so about three in a takeover. That was not measured.
