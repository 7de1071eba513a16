# review-6: a voter could move onto its notary's host

**Found by** a model tester of the design.

**How it showed.** `tally move` put a voter on the host of a notary that `tally notary replace` had given it, with no refusal and no alarm.

**Cause.** Only the setting was held against the voter's address.

**Fix.** The voter refuses to be moved there, by its appointed notary. `notary_on_voters_host` shows one that already is.

**Test.** `TestAVoterOnItsNotarysHostRaisesAnAlarm` in `internal/ops/operator`. The refusal needs addresses beyond loopback, so only the tester's script shows it.

**Cost.** None.
