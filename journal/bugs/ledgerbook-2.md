# ledgerbook-2: a voter whose disk hung under load stopped answering queries

**Found by** a model tester of the core.

**How it showed.** About one hang in 25, at 8,000 commands a second or more: every query waited for the disk, past its deadline.

**Cause.** The replica waits for room before it locks queries out. The voter's journal could take that room meanwhile, and the store then waited again, under the lock. A second cause showed when another model tester reran the script after the first fix: a checkpoint held the lock of appends while it waited for the head's, which a hung write held.

**Fix.** `AppendApplying` waits for no disk, and the head's label has a lock that no I/O holds. The bound on unwritten bytes can be passed by one block for each caller.

**Test.** `TestABlockThatWasReadyWaitsForNoDisk` and `TestNoBlockWaitsForACheckpointThatWaitsForTheHead` in `internal/storage/store`.

The tester's script passes too, but it can pass by chance.

**Cost.** None.
