# crypts-7: two lost packs in a row can hide earlier entries from nodes

Open: the results of those entries cannot be proved.

**Found by** a model tester of the changes to storage and the archive.

**How it showed.** With packs 15 and 16 lost, no voter served packs 0 to 14, which the audit proves from their seals.

**Cause.** A subtree's hashes are in its last head and the next. With both gone, nothing links the packs before to the node's own trees.

**Fix.** None. A seal proves entries, but not results: the tree of results needs the lost pack's root, which nothing else holds. Nodes would have to serve results on the archive's word. More copies of each hash need a new format, and help no existing archive. The alarm and the manual now say what such a loss costs.

**Test.** `TestTwoLostPacksInARowHideNoOther` in `internal/storage/archive`, an expected failure.

**Cost.** None.
