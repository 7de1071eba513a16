# factors-8: every file of a collector was stopped after the upgrade

- **Found by** a model tester of the fixes to `tally bulk`.
- **How it showed.** A sender under a mandate, which had never held or opened, needed `--checked-before` for each file.
- **Cause.** Version 4 noted no posts, and any owner with references was taken to have made some. The sender may read neither history.
- **Fix.** The switch records whether the ledger ever had a hold. If it had, a line to another's account still goes on if it has a reference, since the ledger names any earlier booking of another spelling. **Then left open:** where anyone has held, a line with no reference needs `--checked-before`, since version 4 did not record who held.
- **Test.** `TestAnUpgradeStopsOnlyTheLinesOfACollectorThatMayRepeatAPost` in `internal/ops/bulk`.
- **Cost.** Four spare bytes of the row that version 5 writes when it begins.
- **Ended** by [a rule](../files-by-reference.md), which replaces the fix and the tests above. No history is read. See `TestBatchesOfVersion5`.
