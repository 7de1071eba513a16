# vaults-3: a voter that could not open the cluster's archive never tried again

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** Voters whose AWS profile came after their start archived nothing and served no pruned entry, with no alarm.

**Cause.** The place counted as open although opening it had failed.

**Fix.** Every node tries again every two seconds, and a voter raises `archive_failing` meanwhile.

**Test.** `TestAVoterThatCannotOpenTheClustersArchiveSaysSoAndTriesAgain` in `internal/testing/oldcluster`.

**Cost.** None.
