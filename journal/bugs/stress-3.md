# stress-3: small disks that filled stayed full

**Found by** a model tester of full disks, slow disks and long links.

**How it showed.** Three voters with 60 MiB each filled them in an outage of the archive, and freed nothing afterwards.

**Cause.** Retention frees only what lies before the last checkpoint, which came every 128 MiB.

**Fix.** A checkpoint also comes after half of `retain` or half of the free room, but no more often than each MiB.

**Test.** `TestASmallDiskThatFillsHasACheckpointToPruneTo` in `internal/storage/store`.

**Cost.** More checkpoints where `retain` or the free room is under 256 MiB. Not measured.
