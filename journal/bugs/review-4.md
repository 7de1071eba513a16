# review-4: a restart forgot a loss in the archive

**Found by** a model reviewer of the design.

**How it showed.** One of a pack's several parts vanished. After a rolling restart `archive_incomplete` had ended, and the voters pruned again.

**Cause.** The number of parts, and a damaged head, were known only in memory. A listing then looked whole, and the voter took its logged finding back.

**Fix.** A keeper notes the range in the file `archive-loss`, and ends the finding only after asking for each object there. One that knows only of a logged loss asks for every object of the archive.

**What is left.** A part that vanishes while every voter is down is still found only when its pack's turn comes.

**Test.** `TestARestartForgetsNoLossThatAListingHides` in `internal/retention`, and `TestAVoterTakesItsLossBackOnlyOnceThatIsSettled` in `internal/node/archivist`.

**Cost.** While a loss is logged, a voter that has not found it sends at least two requests for each pack until it does, and does not prune.
