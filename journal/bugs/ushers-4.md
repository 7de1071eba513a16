# ushers-4: `ProvedBalance` with an old `MinIndex` failed at a cut-off learner

- **Found by** a model tester. It is a regression from the fix of [inventory-47](inventory-47.md).
- **Showed** as `ErrUnavailable` in 3 of 3 outages, and as a second for each call with no fault.
- **Cause.** So that its index would not go back, the call always waited for a state hash over the node's whole log.
- **Fix.** With only a `MinIndex`, it waits for no state hash past that. If the node's verified index is past its state hash,
  the client has the account proved by the attestation at that index. The last state hash alone would take the index back again.
- **Test.** `TestAProvedBalanceWithAnOldMinIndexNeedsNoNextStateHash`. The tester's script passes, at 3 to 4 ms for a call.
- **Cost.** A second request. Such a balance may be past the last state hash, so a statement up to its index waits for the next.
