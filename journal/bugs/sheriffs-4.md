# sheriffs-4: a wiped voter that had met a spare notary refused its own

**Found by** a model tester of the notaries' fixes. No release had it.

**How it showed.** A wiped voter started while its notary's address led to a spare. Once the address was mended, it took its own notary for a stranger.

**Cause.** It held to the name of whoever had answered first, as if an operator had given that.

**Fix.** Such a name is marked as a guess, and gives way to a notary at the appointed address that keeps a record of this voter.

**Test.** `TestAWipedVoterThatMetASpareReturnsToItsNotary` in `internal/notary/appointment`.

**Cost.** One byte in a notary's introduction. The return costs the voter another key.
