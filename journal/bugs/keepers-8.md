# keepers-8: an interrupted restore could not be run again if a voter had been replaced since the backup

**Found by** a model tester of the operator's tools. It worked at 9bca2f6.

**How it showed.** Each further try waited for the retired voter, and the node refused to start.

**Cause, fix and cost.** Those of [keepers-10](keepers-10.md). Only the old log knew the newer membership.

**Test.** `TestNoTryOfARestoreAsksVotersThatWereReplacedSinceTheBackup` in `internal/ops/backup` crashes a restore at every step.
