# factors-11: `--again` repeated a file of which an earlier release had refused a line

- **Found by** a model tester of the fixes to `tally bulk`.
- **How it showed.** The file was sent again after two upgrades, and its paid line was paid twice.
- **Cause.** Only unsent lines made such a file unfinished.
- **Fix.** Lines that are still refused after its retries do too.
- **Test.** `TestAgainDoesNotCoverAFileOfWhichAnEarlierReleaseRefusedALine` in `internal/ops/bulk` failed without the fix.
- **Cost.** Such a file needs `--waive-before` once.
