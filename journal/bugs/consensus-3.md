# consensus-3: a restored backup counted as a disk that may be current

**Found by** a model tester, who tested consensus.

**How it showed.** After a power cut two voters were restored from backups. The timer's command resumed them, and a receipted index got another entry.

**Cause.** A restore keeps `keys/`, and with no mark the start saw a plain reboot. The store's notice was never read.

**Fix.** A voter that finds the notice erases its signing keys before anything else, which is a loss that no crash or reboot hides. A disk that has never run in a successor is spared. The same is done before a block is stored while no core runs, if the store was damaged or the block bears a signature that the voter has forgotten. Those two came from testers' leads, and only the second has a test, of its rule alone.

**Test.** `TestRestoredBackupsAreNotTakenForCurrentDisks` in `internal/ops/operator`.

**Cost.** None.
