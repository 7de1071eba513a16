# `release` let go of the disk with the archive's earlier place, on its own advice

- **Found by** a model tester, on real processes, with no fault.
- **How it showed.** A refusal said to copy the archive off a voter's disk and change the setting. `tally release` then passed, although the old place had the only copy of the 20,000 entries that were archived between the copy and the restarts.
- **Cause.** A release located only the archive's present place, and looked there only for entries that the node still held.
- **Fix.** A node notes the places that it has used, and one on its disk counts as the archive until a move has emptied it. A release also lists all that the node has pruned, since the nodes may have known the old place by another path. The refusal names the whole procedure.
  That procedure now also changes `bank/retention`, from which the runbook gave later nodes the old place.
- **Tests.** `TestADiskIsKeptWhileAnEarlierPlaceOfTheArchiveOnItHasObjects` and `TestNoDiskIsReleasedUntilAMoveOfTheArchiveIsFinished`.
- **Cost.** One listing for every 16 million pruned entries. No pruned node is released while the archive misses packs that are not given up, and one of an earlier release only once it is stopped.
