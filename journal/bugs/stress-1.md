# stress-1: a command waited for ever at a voter with a full disk

- **Found by** a model tester of full disks, slow disks and long links.
- **How it showed.** The client had moved to a nearer voter just after sending it.
- **Cause.** Only the present home was doubted, and home can move without its commands.
- **Fix.** What a former home sits on is queued again.
- **Test.** `TestNoCommandIsLeftAtAFormerHome`.
- **Cost.** A few more copies after a move. Not measured.
