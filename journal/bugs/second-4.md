# second-4: `audit` called a folder incomplete after an adoption with no quorum

- **Found by** a model tester of the later fixes to bulk files, successors and clocks.
- **How it showed.** The audit of the folder and of its backup exited 7: the snapshot "lies outside the copy's log".
- **Cause.** Since [clocks-1](clocks-1.md) a snapshot can lie at the very end of the log, and the replay compared snapshots only at checkpoints.
- **Fix.** The replay hashes its last state too if a snapshot lies there, and a difference is a fault.
- **Test.** `TestASnapshotAtTheEndOfTheLogIsComparedWithTheReplay`.
- **Cost.** One more hash in such an audit.
