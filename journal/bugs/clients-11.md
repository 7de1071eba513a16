# clients-11: a panic in `Prefetch` ended the process at every start

- **Found by** a model tester of the clients.
- **How it showed.** A restarted voter exited with a Go panic, and no alarm.
- **Cause.** A replay and an audit called `Prefetch` unguarded, and `Table.Prefetch` panicked at a slot that an earlier command had yet to add.
- **Fix.** The one place that calls it recovers. The node raises `machine_faulty`, and goes on without it. `Table.Prefetch` passes over such slots.
- **Test.** `TestAPanicInPrefetchOrInReadingASnapshotEndsNoNode` in `internal/replica`, and `TestPrefetchPassesOverSlotsThatTheTableLacks` in `machine`.
- **Cost.** Not measured.
