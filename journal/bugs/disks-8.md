# disks-8: a voter that had lost log files counted as whole, and payments were lost

**Found by** a model tester of disks, retention and the archive.

**How it showed.** Two voters in turn lost `log/` or their oldest files, and showed as voting within seconds. The third then lost its disk, and most payments with it.

**Cause.** A start believed its checkpoint, and never compared it with the files.

**Fix.** Every start lists the files against the checkpoint. Short ones are marked on disk and mended at once, under `disk_damaged`. Until then a voter is not ready and shows as waiting, which holds `status --wait` and the guard of `restore`. It still votes: barring it would stop the log for good where all three have lost one old file. A store that has also lost its end, and over half of its log, drops the checkpoint and copies the log anew.

**Test.** `TestAStoreIsNotWholeUntilItsLostFilesAreBack`, `TestAPrunedStoreMissesOnlyTheFilesThatItKeeps`, `TestAStoreThatHasLostItsLogClaimsNoEntries` in `internal/storage/store`. `TestAVoterThatLacksAFileOfItsLogDoesNotCountAsVoting` in `internal/testing/oldcluster`.

**Cost.** A voter whose lost entries have no copy anywhere stays not ready, though the log runs. New `.mending` files, which older builds ignore.
