# vaults-6: removing a spare file from the archive counted as a loss

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** A copy of a head lay beside it for a while. Voters then raised `archive_incomplete` until a restart, and nobody pruned.

**Cause.** A check demanded as many names as it had ever listed for a pack.

**Fix.** When there are fewer, the pack's head decides.

**Test.** `TestASpareFileThatComesAndGoesIsNoLoss` in `internal/storage/archive`.

**Cost.** None.
