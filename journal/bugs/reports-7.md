# reports-7: two voters that started on each other's volumes stopped the log for good

**Found by** a model tester, who followed up earlier reports.

**How it showed.** Each recorded a loss in the other's true folder, and `tally resume` then advised a successor.

**Cause.** Nothing tied a data folder to a voter.

**Fix.** A voter refuses a folder with a key that any membership lists for another identity, before it touches its journal, keys or mark.

**Test.** `TestVotersOnEachOthersVolumesRefuseThemAndSpoilNothing` in `internal/ops/operator`. The bug had no reproducer of its own.

**Cost.** A new voter can take over a dead one's folder only after its `keys/` is deleted.
