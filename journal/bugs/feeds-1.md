# feeds-1: a learner loses its feed for good when the voters are replaced

- **Found by** CI, where `TestEveryVoterIsReplacedUnderLoad` failed, as it did in 1 of 95 repeats.
- **How it showed.** The learner raised `feed_no_source`, and went on asking the first voters, though the one that had fed it still ran. No answer was wrong.
- **Cause.** There were two. The new membership bars the outgoing voter, often before that has the handover in its log. It then retires on a notice, whose handovers the feed never saw.
  And the voters that had the handover sent it only with a link's next message. A voter that does not seal may have none until the learner has starved for a second.
- **Fix.** `mesh.Node.Hear` takes handovers from a peer or from a notice, and checks them against the history that it knows. A node that learns of a new epoch, in whichever way, wakes the writers of all its callers.
  A learner checks each handover again, and its log still takes a membership only from a certified entry.
- **Test.** `TestAVoterThatIsRetiredByNoticeLeadsALearnerToTheNewVoters` in `internal/ops/operator` runs real processes. It and `TestAHandoverGoesOutOnLinksThatCarryNothingElse` in `internal/feed/mesh` each failed without the fix.
  `TestAVoterPassesOnOnlyHandoversThatProveThemselves` shows that a forged one goes nowhere.
- **Cost.** One write on each idle link for each change of membership. No message has changed.
- **What stays.** A retired voter holds the notice in memory, and asks for it again after a restart. A learner that is away until no node that it knows can tell it of the new voters needs `--peer`, as [the manual](../../docs/learners.md) says.
