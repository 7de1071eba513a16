# record-4: one silent node made `--receipt` hang and stay unproved

- **Found by** a model tester of clients' records of requests.
- **How it showed.** `AwaitResult` used its whole context on a paused node, though the others had the proof after a second.
- **Cause.** A read ended only when every node had failed, so the loop around it never had a second turn.
- **Fix.** `AwaitResult` repeats its question at each node. While any read waits for its last nodes, it asks again those that failed for a passing reason, and voters join at the first `ErrPruned` (`client/race.go`).
- **Test.** `TestASilentNodeHoldsUpNoProofOfAResult`.
- **Cost.** Up to four more questions a second for a read that waits.
