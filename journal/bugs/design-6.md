# design-6: one query that hung ended all queries, with no alarm

- **Found by** a model tester of the design.
- **How it showed.** All three voters stopped answering queries and stayed healthy. A node whose machine hung could not be stopped.
- **Cause.** Only the applying machine was watched, waiters had no limit, and `Run` waited for the machine.
- **Fix.** The watch also times queries, `Restore`, `Digests` and every call into the copy, and raises `machine_stuck`. A wait for the copy ends after five seconds. `Run` returns an error if it must stop while that alarm stands. A panic in reading a snapshot is an error too.
- **Test.** `TestAnyCallThatHangsRaisesTheAlarm` in `internal/replica`, and `TestANodeStopsWhileItsMachineHangs` in `server`.
- **Cost.** A lock for each query of a machine that is not `Quick`; not measured. A query that never returns fails `/livez` at each node that it reaches.
