# drills-5: a thin learner stayed unready after its pack was given up

**Found by** a model tester of the operator's tools, and before that by reading (inventory-14).

**How it showed.** It rejoined from a snapshot, deleted its old log, and was restarted before it had served. `snapshot_unjoined` then stood for good.

**Cause.** A restart must join the snapshot to what the node last served, and that took the deleted log.

**Fix.** The log is kept as a last copy ([review-2](review-2.md)). Any log that was set aside now also stays until the node has served past the snapshot, unless the disk is full.

**Test.** `TestALogThatWasSetAsideStaysUntilTheNodeHasServedPastTheSnapshot` in `internal/retention`.

**Cost.** That room is freed a moment later.
