# forks-7: a rehearsal ruined the true disks

**Found by** a model tester of forks and notaries.

**How it showed.** Copies of two stopped voters each ran alone in reach of their notaries. The true disks then counted as lost.

**Cause.** Every start synced a stamp, which moved the record.

**Fix.** An unproven voter that goes on with a record puts its first sync off until it has reached a peer. A copy that reaches both its notary and another voter still becomes the true disk.

**Test.** `TestACopyThatRunsAloneLeavesTheTrueDiskCurrent` in `internal/ops/operator`.

**Cost.** One sync and one call come after the first connection, and no longer before it.
