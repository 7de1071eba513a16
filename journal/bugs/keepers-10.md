# keepers-10: the second try of an interrupted restore deleted the last copy

**Found by** a model tester of the operator's tools.

**How it showed.** A learner's restore was killed with its log still whole. Two voters were then lost, and the third was behind. The restore, run again, exited 0, and 201 confirmed payments were in no file.

**Cause.** The store refused to open a folder with the note of an unfinished restore, even to that restore. So the second try compared nothing, asked a voter only for the backup's entries, and kept nothing.

**Fix.** A restore reads the old log behind its own note. If that is whole, it makes every check again. If it is in pieces, they go to `set-aside/`, and no voter is asked.

**Test.** `TestTheSecondTryOfARestoreAsksForAllOfTheOldLog` and `TestTheSecondTryOfARestoreKeepsWhatItCannotCompare` in `internal/ops/backup`.

**Cost.** After an interruption during the deletion, the second try needs room for the backup beside the pieces, and leaves a folder for the operator to delete.
