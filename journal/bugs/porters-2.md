# porters-2: a follower that resumed in a successor missed payments in silence

- **Found by** a model tester of the clients and connectors.
- **How it showed.** `tally follow --from 121` in a successor that had inherited about 20 entries never showed 40 new payments.
- **Cause.** A cursor was a bare index, and the successor has other entries there. Once it has passed that index, nothing tells an ancestor's cursor from its own.
- **Fix.** A cursor can name its cluster: `--read-in`, `ReadIn` and `ResumeMovements`. `follow`, `tail`, `statement --since` and their Go calls refuse an index past what the genesis shows to be inherited
  from that cluster, and say where to go back to. A bare index counts as the first ancestor's. `Movements` also refuses an index past the log's end, whatever cluster is named.
  The nodes' API is unchanged, so a program that calls it directly, or uses an earlier release's client, is not checked.
- **Test.** `TestAFollowerIsRefusedAnAncestorsIndexThatTheSuccessorHasPassed` and `TestAFollowerIsRefusedAnIndexThatTheSuccessorHasNotReached` in `internal/ops/successor`.
- **Cost.** In a successor, a script or program that starts at one of the successor's own indexes is refused until it names the cluster. One barrier when `Movements` starts there. Nothing changes in other clusters.
