# wires-4: a snapshot whose `Release` hung stopped all proofs with no alarm

- **Found by** a model tester of the clients and connectors.
- **How it showed.** No state hash came again, the probes passed, and SIGTERM did not end the nodes.
- **Cause.** `Release` and `ReadAt` were guarded against panics, and not watched.
- **Fix.** Both are watched as `Digests` is, and raise `machine_stuck`.
- **Test.** `TestASnapshotThatHangsRaisesTheAlarm`.
- **Cost.** A lock and a map entry for each such call. Not measured. The ledger is not affected.
