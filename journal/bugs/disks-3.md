# disks-3: after a failed write on ext4, a node never started again

**Found by** a model tester of disks, retention and the archive.

**How it showed.** Every start met EIO in the last few kilobytes, and advised to throw the folder away.

**Cause.** A read error ended the start, also past the synced position.

**Fix.** The head names its boot. Within that boot it is exact, so an unreadable tail past it was never acknowledged, and is cut. In another boot the start still refuses, and names the remount.

**Test.** `TestAnUnreadableTailIsCutOnlyWhereTheHeadIsExact` in `internal/storage/store`.

**Cost.** The boot lies in the head's padding, which older builds ignore.
