# strain-4: `index_damaged` outlasted its cause

**Found by** a model tester of disk faults, on e0dc65d7.

**How it showed.** After read errors had passed, the alarm still told the operator to delete the index.

**Cause.** Only a mended tile cleared it, and a tile that was never damaged is never mended. Mending any tile also cleared it for all others.

**Fix.** The store lists each tile in which it met damage, and reads it again until it is sound. `index_damaged` and `disk_damaged` stand for as long as that list gives cause.

**Test.** `TestAlarmsEndWithTheReadErrorsThatRaisedThem` in `internal/storage/store`, which failed before.

**Cost.** With over 1,024 damaged tiles, the scrub does not rest between passes.
