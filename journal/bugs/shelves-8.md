# shelves-8: part of a lost pack was not served from a log that was set aside

Partly fixed: it is served while the pack's head is left. Without the head no proof exists.

**Found by** a model fixer of storage, by reading.

**How it showed.** In the store's tests only. A node sets a log aside that ends inside a pack, the archive loses that pack, and reads of those entries fail.

**Cause.** The archive takes whole packs, and a snapshot always leaves a gap after the old log.

**Fix.** When the archive misses a part, or has it damaged, a read by index opens that folder. Each entry and result is proved through the pack's head. Nothing is written or deleted.

**What is left.** A proof that today's log continues the old one needs the hashes of the gap, which were only in that head. A trial confirmed that: the folder opens and gives
its entries under its own certificate, and the node cannot join it to its log. A look-up by id still reads only the archive. `archive_incomplete` names the folder.

**Test.** `TestASkippedLogIsReadWhereTheArchiveHasOnlyThePacksHead` in `internal/storage/store`. `TestPartOfALostPackIsServedFromALogThatWasSetAside` loses the head too, and is expected to fail.

**Cost.** Each such read opens the folder anew, one at a time. Not measured.

**Since then.** It is a stated limit, and the alarm names the missing range: see [one rule for deletion](../one-rule-for-deletion.md).
