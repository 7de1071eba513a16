# strain-5: a learner that caught up filled its disk, and retention never freed it

**Found by** a model tester of disk faults, on e0dc65d7.

**How it showed.** It stood under `disk_full` and `snapshot_failed`, with 170,000 entries that the archive had too.

**Cause.** The log took all the room that pruning freed, so no snapshot fitted. Retention stops at the newest snapshot.

**Fix.** While retention has something left to free, the log waits rather than take the room of two snapshots and 8 MiB. Otherwise it runs on, since only more log brings the next snapshot.

**Test.** `TestTheLogLeavesRoomForASnapshotWhileRetentionCanMakeMore` in `internal/storage/store`, which failed before `Ready` kept the room.

**Cost.** A node with `retain` raises `disk_full` that much earlier, and calls `statfs` once for each MiB of log.
