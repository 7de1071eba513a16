# ballots-3: a voter started on an old copy beneath its mount point

**Found by** a model tester, who tested the voters' defence against memory snapshots, and `tally resume`.

**How it showed.** The data had been copied to a volume, which was mounted over it. After a reboot the voter started before the mount, erased `volume.json`, and was readmitted. Its true disk then counted as a loss.

**Cause.** Any `keys` folder was taken for a deliberate move off the volume.

**Fix.** Only keys that a link now finds outside the mount point count as a move.

**Test.** `TestAVolumeThatWasNotedMustBeMounted` in `internal/recovery/mark`, which now demands the refusal where it demanded a start.

**Cost.** Whoever moves the data off its volume to the same path deletes `volume.json`, as the refusal says.
