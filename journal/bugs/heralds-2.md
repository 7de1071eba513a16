# heralds-2: `tally replace` gave up on a candidate that was fetching its second snapshot

- **Found by** a model tester of the newest fixes of the feed. It is what was left of [newcomer-1](newcomer-1.md).
- **How it showed.** The voters pruned past a slow candidate's first snapshot. The command exited 3, "not catching up", while the next was arriving.
- **Cause.** Progress was the most bytes of any fetch, and the most work of any loan of ids.
- **Fix.** Both count anew once the log has moved to a snapshot.
- **Test.** A new case of `TestReplaceWaitsWhileTheCandidateFetchesASnapshotOrIDs` in `internal/ops/operator`, and `TestASmallerLoanOfIDsShowsProgressAfterAnotherSnapshot` in `internal/replica`. The tester's script passes.
- **Cost.** The command waits for as long as a candidate keeps taking snapshots.
