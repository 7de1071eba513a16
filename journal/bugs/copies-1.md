# copies-1: voters pruned after checking an archive's cache

**Found by** a model tester of data at rest.

**How it showed.** One bit rotted on a folder archive's disk while the file was cached. All voters compared the cached bytes and pruned, and after a remount the entry was gone.

**Cause.** Every read of a folder was a cached one. The same mistake let learners prune by a pack's roots, without reading its bytes at all.

**Fix.** Comparing, reading back, auditing and checking a backup sync each file and drop it from the cache first (`disk.Uncached`). Every node reads the bytes before it prunes. Voters withdraw the fact `start/SEAT`, on which earlier full learners would go on relying. A pass through a log that was set aside starts again after an outage of the archive.

**What is left.** A server's own cache is out of reach. A long log that was set aside is deleted as a whole, so its first packs were read as long ago as the pass took.

**Test.** `TestAnArchivesCacheIsNoCopy`, `TestNoFollowerPrunesByRootsAlone` and `TestAPassThroughALogThatWasSetAsideStartsAgainAfterAnOutage` in `internal/retention`; `TestAnAuditReadsTheMediumAndNotTheCache` in `internal/ops/audit`. The first and last need a loop device.

**Cost.** Each learner that prunes reads the whole log from the archive once, a thin one with the attachments. So the archive's traffic grows with their number. Not measured.
