# mending-2: a voter waits for ever for log files that nobody has

Open: the voter stays not ready, and does not archive or prune past those entries, even after a give-up.

**Found by** a model fixer of storage, by reading.

**How it showed.** In the store's tests only. It takes a lost file, peers that have pruned its entries, and an archive that has lost them.

**Cause.** A file counts as mended only when all its entries are back, and the archive is written in order.

**Fix.** None. A trial showed that saving stops at that pack, so calling the voter ready would hide a disk that fills. To go on, it would have to drop the pack,
whose intact rest is the last copy. Setting just that part aside needs a new kind of prune, which is more risk than this stop is worth.
A second trial forced a prune past the given-up pack. The store was then whole, and archived and pruned again. But that deleted the pack's rest, and with a loss in the third pack
also the two before it, which nothing had compared. To keep them takes a copy on a disk that is filling, or a crash-safe move of part of a live log. A voter with no `retain` would still wait.
The alarm and the manual give the way out: keep the folder, and start on an empty one.

**Test.** `TestALogIsWholeOnceWhatNobodyHasIsGivenUp` in `internal/storage/store`, an expected failure.

**Cost.** None.
