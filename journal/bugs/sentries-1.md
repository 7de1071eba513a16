# sentries-1: after a give-up, checks passed over half of a group's heads for good

**Found by** a model tester of the newest fixes.

**How it showed.** A pruned pack's head was emptied and given up, and the voters were restarted. A second head was then emptied. No voter raised `archive_incomplete`, while reads of that pack failed.

**Cause.** After a loss, `Check` looks at a group twice, with and without the given-up packs. Both looks shared one turn, since the range had the same ends. So it moved by two for each head that was read.

**Fix.** The number of packs is part of a turn's key.

**Test.** `TestASpoiltHeadThatWasGivenUpHidesNoOther` in `internal/storage/archive`.

**Cost.** None.
