# `release` let go of the disk with the archive's earlier place, on its own advice

- **Found by** a model tester, on real processes, with no fault.
- **How it showed.** A refusal said to copy the archive off a voter's disk and change the setting. `tally release` then passed, although the old place had the only copy of the 20,000 entries that were archived between the copy and the restarts.
- **Cause.** A release located only the archive's present place, and looked there only for entries that the node still held.
- **Fix.** A node notes the places that it has used, and one on its disk counts as the archive until a move has emptied it. After a move, a release also lists all that the node has pruned, since the nodes may have known the old place by another path. The refusal names the whole procedure.
  That procedure now also changes `bank/retention`, from which the runbook gave later nodes the old place.
- **Tests.** `TestADiskIsKeptWhileAnEarlierPlaceOfTheArchiveOnItHasObjects` and `TestNoDiskIsReleasedUntilAMoveOfTheArchiveIsFinished`.
- **Cost.** One listing for every 16 million pruned entries. A pruned node of an earlier release is released only once it is stopped.
- **A wrong guess.** The first fix listed the archive for every release. `TestALearnersDiskIsKeptForALostRangeThatNoVoterHolds` showed that this kept disks which had nothing to do with a loss.
- **Left.** A node's notes miss a move from before a wipe, or under an earlier release. [The archive's own mark](release-after-a-move-without-a-note.md) now tells of those.
