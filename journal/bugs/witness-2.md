# witness-2: after a power cut, a moved voter's old host blocked `tally resume`

**Found by** a model tester of the fixes to resume, marks and moves.

**How it showed.** The old host came up first and ran its stale copy. The command timed out. With `--without c` the stale copy was readmitted, and the true voter waited.

**Cause.** Neither process held the listed key, so the peers heard both. Their links had turned to the old one, which answered, so they stayed. The permit named the process at the listed address, which heard nobody.

**Fix.** While a seat has no proven holder, and processes speak from both the listed address and the link's, the link goes back to the listed one. A connection that has been silent for 2.5 s does not count, so a dead host cannot draw the link away from a voter that has failed over.

**Test.** `TestAfterAPowerCutTheProcessAtTheListedAddressGetsTheSeat` in `internal/voter`.

**Cost.** None in messages or formats.
