# porters-2: a follower that resumed in a successor missed payments in silence

Partly fixed: an index that the successor has already passed is still taken.

- **Found by** a model tester of the clients and connectors.
- **How it showed.** `tally follow --from 121` in a successor that had inherited about 20 entries never showed 40 new payments.
- **Cause.** A cursor is a bare index, and the successor has other entries there. No page said to set it back.
- **Fix.** `Movements` refuses an index past a successor's end, if a barrier shows that within 2 s. `follow` says on standard error when its index is past the inherited log. The runbook and the page on successors say what to do.
- **Test.** `TestAFollowerIsRefusedAnIndexThatTheSuccessorHasNotReached` in `internal/ops/successor`. `TestAFollowerIsRefusedAnAncestorsIndexThatTheSuccessorHasPassed` is expected to fail.
- **Cost.** One barrier when a stream starts in a successor, where it can no longer wait for a future index.
- **What is left.** Once the successor has passed it, an ancestor's index is the same number as a true cursor of its own, so nothing can tell them apart. That needs cursors that name their cluster, which callers would have to store. `Tail` and `--since` are not checked at all.
