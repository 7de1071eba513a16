# overlap-1: a node with a damaged log and a full disk exited

- **Found by** `TestEveryPaymentKeepsACopyThroughOverlappingFaults`, seed 1, on a busy machine.
- **How it showed.** A voter that had lost a log file was started on a full disk. It exited, and so did not carry on once there was room.
- **Cause.** Setting the rest of the log aside copies a file and the checkpoints, and a failure to open the store ended the node.
- **Fix.** The node logs the cause and tries again, after pauses that grow to a minute.
- **Test.** `TestAVoterWithADamagedLogOnAFullDiskStartsOnceThereIsRoom` in `internal/testing/oldcluster`.
- **Cost.** None is known. A failed try once left a folder in `set-aside/` ([keepers-12](keepers-12.md)).
