# keepers-2: `fence` took a bare mount point for the voter's disk

**Found by** a model tester of the operator's tools.

**How it showed.** With the volume not mounted, `fence` made a new store and left the true keys. The successor had 100 of 1,100 payments.

**Cause.** Only a node's start checked `volume.json`.

**Fix.** `fence`, `join`, `backup` and `restore` check it too. `fence` and `found` say so if a folder has no log. Refusing a folder that does not exist was tried and dropped: a wiped voter is fenced to keep its seat.

**Test.** `TestNoToolTakesABareMountPointForAVotersDisk` in `internal/ops/successor`. The tester's script passes too.

**Cost.** If the volume is gone for good, these commands need `volume.json` deleted, as the voter does.
