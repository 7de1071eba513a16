# `release` let go of the archive's earlier place if the node had no note of it

- **Found by** a model tester, on real processes, while it tested [an earlier fix](release-during-a-move-of-the-archive.md).
- **How it showed.** The archive lay on a voter's disk, and a move had reached its second step. That voter's data folder was then emptied, or the cluster was upgraded from 02f908de. `tally release` exited 0, and a confirmed payment went with the disk.
- **Cause.** A node without the file `archive-former` said that its archive had never moved, so the release did not list it.
- **Fix.** A pruned node also asks the archive, in which every `tally archive move` has left a mark, also that of 02f908de. If a voter's archive does not answer, it counts as moved.
- **Test.** `TestNoDiskIsReleasedUntilAMoveOfTheArchiveIsFinished`, which now goes on without the note.
- **Cost.** One listing for each release of a pruned node. A pruned voter is not released while its archive's server is down.
- **Left.** A copy by hand leaves no mark. If the node has no note either, only `archive_incomplete` warns. That is the known issue `unnoted-move`. Listing for every release would end it, and would keep every pruned disk after any loss in the archive.
