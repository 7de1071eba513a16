# review-5: `archive move` deleted the only copy once it had copied it to memory

- **Found by** a model tester, on real processes.
- **How it showed.** The archive was moved to a folder on tmpfs. The command exited 0 and emptied the old place. After a reboot no node could give a pruned payment.
- **Cause.** A sync on tmpfs succeeds and does nothing, and nothing asked what the new place was. Pruning, `release` and `restore` counted such an archive too, and voters whose data lay in memory.
- **Fix.** Nothing that lies on a disk is deleted for a copy in memory. `Archive.Backs` asks that before every deletion of entries, and a move asks it of each object, since a folder may be a link. `--keep` still copies, and says that the copy cannot take the original's place.
- **Tests.** `TestAMoveTakesNoCopyInMemoryForOneOnADisk` and `TestAnArchiveInMemoryIsNoCopyOfADisk`. Both need a loop device.
- **Cost.** Nodes on a disk no longer prune into an archive in memory, and raise `archive_failing`.
