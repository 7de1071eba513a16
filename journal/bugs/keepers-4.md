# keepers-4: a learner of the other history joined a successor, and could then never start

**Found by** a model tester of the operator's tools.

**How it showed.** `join` exited 0, with or without `--override`, and each start failed on a handover.

**Cause.** `join` compared only the cluster and the size.

**Fix.** It checks the log's handovers and last certificate against the successor's eras. If they contradict it, `join` exits 4, and `--override` moves the log to `abandoned-ID/`.

**Test.** `TestALearnerOfAShorterHistoryJoinsOnlyByGivingItUp` in `internal/ops/successor`. The tester's script passes too.

**Cost.** None: such a log could not start.

**Not covered,** by reading: the genesis cannot contradict a shorter fork with the same memberships, so `join` passes that.
