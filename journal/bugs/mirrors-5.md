# mirrors-5: with the voters down, `Entry` never returned for the newest entries

Fixed: an attestation proves the newest results, so a learner that is cut off still gives them. Only the last milliseconds' entries, which no two voters had confirmed, are refused. See [believing an answer](../believing-an-answer.md). The rest of this file is about the first, partial fix.

**Found by** a model tester of the fixes to the client.

**How it showed.** A read with no deadline had not returned after 45 s. The fix of [K11](K11.md) had caused it.

**Cause.** It polled for a state hash that could not come, until its context ended. So did `Lookup` and `FindReference`.

**Fix.** The polling ends after ten seconds, and the read fails as unavailable.

**Test.** `TestAReadGivesUpOnAResultThatNobodyConfirms` in `client`. The tester's script asks for the entry itself, and so still fails.

**Cost.** The refusal, which is K11's. Nothing but a voter or a state hash can confirm a result, and to hand it over unconfirmed would let a learner pass off a refusal as a booking again. A program that accepts that sets `Config.Unconfirmed`.
