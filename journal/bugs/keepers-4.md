# keepers-4: a learner of the other history joined a successor, and could then never start

**Found by** a model tester of the operator's tools.

**How it showed.** `join` exited 0, with or without `--override`, and each start failed on a handover.

**Cause.** `join` compared only the cluster and the size.

**Fix.** It checks the log's handovers and last certificate against the successor's eras. If they contradict it, `join` exits 4, and `--override` moves the log to `abandoned-ID/`.

**Test.** `TestALearnerOfAShorterHistoryJoinsOnlyByGivingItUp` in `internal/ops/successor`. The tester's script passes too.

**Cost.** None: such a log could not start.

**With the same memberships,** reproduced by taking all voters back with their memory, `join` still passed the node. It then halted with `conflict` and answered no read, and `--override` moved nothing.
`join` now also compares the node's last certificate with the genesis's, since fewer entries at a later time are of another log: `TestFewerEntriesAtALaterTimeAreOfAnotherHistory` fails without that.

**Open** if the shorter side is the earlier, or the genesis ends with a certificate of the founding's own: `TestALearnerOfAShorterAndEarlierHistoryJoinsOnlyByGivingItUp` shows the first.
`join` reads only the genesis, which has no root at the node's size.
