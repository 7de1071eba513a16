# mirrors-2: asked with no date, a learner passed off a forgotten booking

**Found by** a model tester of the fixes to the client.

**How it showed.** `tally find reference RENT` gave last month's entry, behind a barrier and not marked as unconfirmed.

**Cause.** The fix of [wires-3](wires-3.md) left out searches with no date. The entry's proofs do not show that the ledger still remembers it.

**Fix.** Behind a barrier a voter is asked. Otherwise the answer names the learner in `Unconfirmed`.

**Test.** `TestAReferenceFoundWithNoDateIsAVotersWordBehindABarrier` in `client`.

**Cost.** Behind a barrier such a search takes a read at a voter, and fails with none in reach. Not measured.
