# disks-4: one unreadable block in the archive stopped all archiving

**Found by** a model tester of disks, retention and the archive.

**How it showed.** On btrfs, one changed byte made eight packs unreadable, and no voter saved anything again.

**Cause.** EIO was taken for an outage.

**Fix.** A summary comes from the next head then too. An object that gives EIO twice while the label reads is replaced, and the old file keeps another name.

**Test.** `TestAnUnreadableHeadCostsOnePackAndIsReplaced` in `internal/storage/archive`.

**Cost.** None.
