# runs-1: files of runs lacked the care that the log's files get

- **Found by** models that reviewed the keeper of old references, by reading. No release had it.
- **Faults.** A file that an operator copied in counted before it was durable. A check evicted without a sync, so it read dirty pages from the cache. One read error deleted the file, which may have been the last copy.
  The scrub began at the first run after each start, and the comparison with the archive after a week of running, so a voter that restarts often reached neither the newest runs nor any comparison.
- **Fix.** A scan syncs the folder before it counts a file that this process did not write, and a check reads through `disk.Uncached`. A damaged file is renamed, serves as the last source, and goes once a sound copy has come. The scrub and the comparisons start at random.
- **Tests.** `TestAFileThatWasCopiedInCountsOnlyOnceItIsDurable`, `TestARunIsCheckedPastTheCacheThoughNobodyHasSyncedIt` and `TestAReadErrorDeletesNoRun`. The random starts have none.
