# roots-holes: a read error erased the roots around a lost range

**Found by** a model fixer of storage, by reading.

**How it showed.** In a test only: one failed read of `roots-1.holes`, and the next pass replaced that file with less.

**Cause.** A file that could not be read counted as empty.

**Fix.** A pass reads it once, and does not replace it after an error.

**Test.** `TestAHoleIsNamedHidesNoOtherPackAndIsFilledLater` in `internal/storage/roots`.

**Cost.** None.
