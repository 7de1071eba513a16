# shelves-8: part of a lost pack is not served from a log that was set aside

Open: if the pack's head is lost, no proof exists. If only its parts are, a fix is possible, and was not made.

**Found by** a model fixer of storage, by reading.

**How it showed.** In the store's tests only. A node sets a log aside that ends inside a pack, the archive loses that pack, and reads of those entries fail.

**Cause.** The archive takes whole packs, and a snapshot always leaves a gap after the old log.

**Fix.** None. A proof that today's log continues the old one needs the hashes of the gap, which were only in that pack's head. A trial confirmed that: the folder opens and gives
its entries under its own certificate, and the node cannot join it to its log. With the head kept, reads could open old folders, but that is a second read path for less than one pack
that has lost all its other copies. Nothing is deleted, and `archive_incomplete` names the folder.

**Test.** `TestPartOfALostPackIsServedFromALogThatWasSetAside` in `internal/storage/store`, an expected failure.

**Cost.** None.
