# outside-10: after an outage, expired ids kept a voter's window shut

**Found by** a model tester of the promises, from outside.

**How it showed.** After an outage longer than the horizon, fresh commands waited 10 to 24 s behind expired ones, and expired too.

**Cause.** The window learned only from batches that began with a receipt, so it kept the pace of the slow spell.

**Fix.** An expired id counts as a trip through the lane. Refusals that come at once still do not.

**Test.** `TestABacklogOfExpiredIDsOpensTheWindowAgain` in `internal/api/admission`.

**Cost.** None.
