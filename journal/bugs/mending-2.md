# mending-2: a voter waited for ever for log files that nobody had

**Found by** a model fixer of storage, by reading.

**How it showed.** In the store's tests only. It takes a lost file, peers that have pruned its entries, and an archive that has lost them. The voter stayed unready and pruned no more, even after a give-up.

**Cause.** A file counted as mended only when all its entries were back, and pruning goes in order.

**Fix.** Entries that no peer gives and that were given up no longer keep a voter from being ready. Its log still does not count as a copy.
A node with `retain` moves its start past such a pack. An earlier trial pruned there, and so deleted the pack's intact rest. Now the files go to `set-aside/`, by the steps that a snapshot's installation uses. A read error never causes that.

**Test.** `TestALogIsWholeOnceWhatNobodyHasIsGivenUp` in `internal/storage/store`, which was an expected failure, and `TestPruningGoesOnPastADamagedPackOnceItIsGivenUpAndKeepsItsRest` in `internal/retention`, which failed before. In one run on real processes, the voter was ready a second after the give-up, pruned on, and came back from a kill.

**Cost.** The log that the node had then stays on its disk, under `archive_incomplete`, until an operator takes it away, and the node no longer serves the pack's rest.
