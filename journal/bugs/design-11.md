# design-11: an archive volume that failed to mount kept every node down

**Found by** a model tester of the design and the deployment.

**How it showed.** By reading the shipped units.

**Cause.** `RequiresMountsFor=` named the archive.

**Fix.** The units require only the data volume. The container's unit has lines to turn on for the archive's volume or keys. No real systemd was run.

**Test.** `TestEveryUnitWaitsForItsVolume` in `deploy`.

**Cost.** None.
