# strain-3: a failed open during a snapshot's installation stopped a node, which stayed up

**Found by** a model tester of disk faults, on e0dc65d7.

**How it showed.** After one `EIO` under `set-aside/`, the node raised `replica_stopped` and followed the log no more, while `/livez` passed.

**Cause.** Such a halt was final for the process, and nothing ended the process.

**Fix.** `replica_stopped` ends the node, and its supervisor starts it again. Halts that a restart cannot mend, such as a conflict, keep it up as before.

**Test.** `TestANodeWhoseInstallationFailsHalfwayEnds` in `internal/testing/alarms`, which failed before. `TestEveryStorageCallFailsInTurn` no longer restarts such a node by hand.

**Cost.** A restart, where trying again would sometimes do.
