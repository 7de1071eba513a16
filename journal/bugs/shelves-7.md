# shelves-7: a start took a snapshot's word that two seats had agreed on it

**Found by** a model that was fixing storage, by reading the code.

**How it showed.** Only in a test: a snapshot that was sound in itself, but held another state, was loaded, and the node then served no reads.

**Cause.** A start compared a snapshot's log root with the log, and not its witnesses.

**Fix.** It makes the check that `backup --check` makes, and passes over a snapshot that fails. Witnesses that the log has not reached yet cannot be checked.

**Test.** `TestASnapshotThatItsWitnessesDoNotVouchForIsNotLoaded` in `internal/replica`.

**Cost.** Two leaves are read at a start.
