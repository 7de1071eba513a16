# clerks-3: after a full disk, a follower that resumed as told missed a movement

- **Found by** a model tester of the clients and connectors.
- **How it showed.** The disk filled between the two lines of one entry. Resuming after the last whole line skipped the second.
- **Cause.** `tally follow` relied on one write being whole, and its error named no index.
- **Fix.** It cuts the torn entry off again, if that is the end of a file. The error gives the `--from` to carry on with, and says to drop the torn entry where it could not be cut.
- **Test.** `TestFollowLeavesOnlyWholeEntriesInAFileThatCannotGrow`.
- **Cost.** None. What has gone down a pipe cannot be taken back, so a program at its far end must keep whole entries itself.
