# vaults-8: on full disks, a new bucket was never labelled, and no alarm said why

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** Retention was turned on as `disk_full` advises, and the log stayed stopped.

**Cause.** A place is labelled only after a barrier, which needs room, and that failure was kept silent.

**Fix.** A full node raises `archive_unknown`, which names `tally archive init`. It still labels nothing, since it cannot tell a new place from a lost one.
The tester's script was rerun as a copy that waits for that alarm and does as it says.

**Test.** `TestAFullNodeThatCannotLabelAPlaceSaysSo` in `internal/storage/store`.

**Cost.** None.
