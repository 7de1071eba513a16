# cousins-4: `found --json` did not say that it had read no archive

**Found by** a model tester of the successor's newest fixes.

**How it showed.** On a backup that was older than the archive, it exited 0 and dropped sealed payments with no word of an archive. It also left out that a survivor may have had more entries than its file.

**Cause.** Both warnings were only in the text.

**Fix.** The JSON has `may_miss_archive` and `unseen`. `fence --json` had the same mistake, and now has `unseen` and `problem`. `founded.json` is unchanged.

**Test.** `TestJSONSaysWhatASuccessorMayLack` in `internal/ops/successor`.

**Cost.** New fields in the output.
