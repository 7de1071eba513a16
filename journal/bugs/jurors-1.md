# jurors-1: a restored newcomer refused its own notary

**Found by** a model tester. No release had it.

**How it showed.** b2 had replaced b, and taken over its notary. That region went back to just before the swap, and b2 then took the notary for a stranger.

**Cause.** A voter that knew no name for its notary refused any that kept only another voter's records.

**Fix.** That no longer holds for a voter that the genesis does not seat, while it lacks its listed key.

**Test.** `TestANewcomerFindsTheNotaryThatItTakesOver` in `internal/ops/operator`.

**Cost.** Such a voter takes another seat's notary if its address leads there. `notary_shared` then stands until the address is mended.
