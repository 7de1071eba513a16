# legacies-3: on the host, `backup` and `fence` refused the folder of a voter in a container

**Found by** a model tester of the successor's recent fixes.

**How it showed.** With settings and data as two bind mounts, both said that nothing was mounted. The fix of [keepers-2](keepers-2.md) brought that.

**Cause.** They looked for the voter's mount point among their own mounts.

**Fix.** `volume.json` also names the data folder by its device, inode and boot. That very folder passes.

**Test.** `TestTheFolderThatWasNotedPassesWhereItIsNoMountPoint` in `internal/recovery/mark`. The tester's script passes too.

**Cost.** The voter writes the note once in each boot. Device numbers can change hands in a reboot, so until the voter has started after one, the tools on the host still ask for the note to be deleted.
