# core-2: a current disk that came back to an old host was called lost

**Found by** a model tester, who tested the core.

**How it showed.** Two volumes moved to standby hosts and back. Both voters said that they were older than their marks, and only a successor could go on.

**Cause.** The old host's mark was not in the disk's last stamp, and a disk that was newer than the mark was taken for an older one.

**Fix.** A mark counts as none if its key has been replaced, or if its floor is in the disk's trail: the last write of each run that a start went on from under a new key. The trail is a new file, `keys/trail`, since an earlier build must still read the journal. It proves nothing, and an older copy still shows as lost.

**Test.** `TestACurrentDiskThatReturnsToAnOldHostIsNotLost` in `internal/ops/operator`.

**Cost.** One more small file is written at an unproven start.
