# reeves-3: a restore by root made parents that the node could not enter

**Found by** a model tester, on real processes.

**How it showed.** On a new volume the restore passed, and the node got "permission denied".

**Cause.** Only the data folder was given to the node's user.

**Fix.** So is each parent that the restore has made.

**Test.** `TestARefusedRestoreGivesAwayOnlyWhatItHasMade` in `internal/ops/backup`.

**Cost.** None.
