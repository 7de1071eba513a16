# drills-6: a restore or a backup could not always be run again

**Found by** a model tester of the operator's tools.

**How it showed.** A restore was killed while it deleted the old log, on a disk that was over half full, and a second run was refused for lack of room. The tester also saw that a restore failed on a full disk after its dry run had passed, left files that the node could not open when root ran it, and asked voters that had been replaced. An interrupted backup exited 1, and a killed one refused its own folder.

**Cause.** The second run took the first one's work for damage, and wanted room to keep it. The others were cases that nobody had provided for.

**Fix.** With no room for the pieces, it asks for the other copies again and goes on deleting. On a full disk its note is empty at first. Root's files go to the node's user. It asks the voters and `peers` for the newest membership. An interruption exits 3. A backup's claim names its host and node and is locked, so that the same command can take it over.

**Test.** `TestTheSecondTryOfARestoreNeedsNoRoomForWhatTheFirstLeftInPieces`, `TestARestoreReplacesTheLogOnAFullDisk`, `TestWhatRootRestoresBelongsToTheNodesUser`, `TestARestoreAsksTheVotersThatHoldTheSeatsByNow` and `TestABackupTakesOverItsFolderOnlyOnceItsWriterIsDead` in `internal/ops/backup`. The exit code has none.

**Cost.** A silent peer delays a restore by up to 6 s.
