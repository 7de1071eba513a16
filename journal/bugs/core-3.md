# core-3: one crash during `tally move` stopped the log

**Found by** a model tester of the core (agreement, links, marks and membership).

**How it showed.** Voter b was killed just as a began to move. a and c then saved nothing until b returned.

**Cause.** A new address is listed only with a new key, and the voter gave up its proven key before the new one was listed. Readmission then took both peers.

**Fix.** The voter goes on under its listed key while it asks, and takes the new one as proven once it is listed: the same process has forgotten nothing (`consensus/move.go`). If a leader of 9bca2f6 passes the request over, the mover proposes it itself after a second. Moves beside voters of 9bca2f6, and by one, were run on real processes.

**Test.** `TestAMoveSurvivesTheLossOfAPeerAtAnyMoment` in `internal/testing/sim`, whose random schedules now have moves too. It needs the new calls, so the failure on the old code was seen with the tester's script.

**Cost.** None in messages or formats. For a mover that is itself killed between asking and the listing, see [witness-4](witness-4.md).
