# forks-6: one start on a damaged copy ruined the true disk

**Found by** a model tester of forks and notaries.

**How it showed.** Two voters started once on copies that were cut short. Their true disks then counted as lost.

**Cause.** Damage was recorded in the host's mark, as a floor that no folder holds.

**Fix.** A damaged folder loses its keys first, so the loss stays with that folder, and the mark keeps its floor.

**Test.** `TestAStartOnADamagedCopyLeavesTheTrueDiskCurrent` in `internal/ops/operator`.

**Cost.** None.
