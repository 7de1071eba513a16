# review-2: a thin learner's last copy was released or pruned

**Found by** a model reviewer of the design.

**How it showed.** The archive was lost and its range given up. A thin learner still served those entries, and `tally release` passed its disk. With `retain` it pruned them.

**Cause.** The rule took a give-up for a copy wherever the node could not refill the archive: a thin log, or the end of a pack.

**Fix.** A give-up is no copy for anybody, so the rule no longer knows those kinds.

**Test.** `TestAThinFollowerKeepsItsLastCopyOfWhatIsGivenUp` and `TestAGiveUpReleasesNoPartOfAPack` in `internal/retention`.

**Cost.** Such a node stops pruning, with an alarm, until an operator moves its data folder away. If it is a voter, `tally status --wait` fails until then.
