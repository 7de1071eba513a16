# mending-1: a log that had mended a file was cut back to it once its index was lost

**Found by** a model tester of the fixes to storage, the archive and restore.

**How it showed.** A node mended a lost file, and later lost `index/`, or deleted it as `index_damaged` advises. It set aside all from that file on, under `disk_lost_data`, and copied it again.

**Cause.** A mended file gets its entries back, but not its block records. Their results and positions were then only in the index, and a rebuild could not get past the file.

**Fix.** Before a file counts as mended, that part of the index is written beside it as a `.bridge`. A rebuild that stops there takes the entries from it, checks each against the file and both trees against the bridge, and goes on.
If the log is damaged elsewhere too, it is cut at the mended file as before. So it is if the disk had no room for the bridge.

**Test.** `TestAMendedLogOutlivesItsIndex`, `TestAMendedLogThatIsPrunedOutlivesItsIndex` and `TestABridgeOverDamagedEntriesLeavesAVerifiedPrefix` in `internal/storage/store`. Also tried on two voters, one pruned, and a learner.

**Cost.** About 100 bytes for each mended entry, in a new file that older builds ignore.
