# refused-2: a prune was reported as disk damage

**Found by** a model tester, by reading.

**How it showed.** In a test: a prune during a repair raised `disk_damaged` for a file that was "gone", and brought part of that file back.

**Cause.** A repair went by the view that it began with, and wrote to files that had been deleted since.

**Fix.** Entries before the log's present start are no damage, a repair that a prune overtakes starts again, and a patch leaves out all that a prune has given up.

**Test.** `TestAPruneUnderARepairIsNoDamage` in `internal/storage/store`, which failed before.

**Cost.** A prune waits for a patch that is being written.
