# inventory-36: intact packs beside lost heads could not be served

**Found by** a model tester, by reading.

**How it showed.** With two heads in a row gone, and no voter's roots, reads of earlier packs failed. A restore from an older backup deleted a voter's roots.

**Cause.** A pack without its head counted as gone, though the head follows from its parts. And the roots lie in `index/`, which a restore replaced.

**Fix.** A node hashes such a pack's parts, and proves and serves by that. A model tester found that this hid a damaged head, which now raises its alarm all the same. A restore leaves the roots, and adds the backup's.

**Still open.** If the parts are gone too, and no voter or backup has the roots, the sibling hashes are nowhere, unless a learner still holds those packs. Learners are not asked for roots. An earlier seal may still prove some packs, but only under an old certificate; see [inventory-37](inventory-37.md).

**Test.** `TestANodeReadsPacksWhoseHeadsAreLostWithNoVotersRoots` and `TestARestoreKeepsTheRootsOfPacksThatTheBackupLacks`.

**Cost.** A read of a lost pack lists its group, at most every 2 s.
