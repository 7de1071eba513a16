# inventory-36: intact packs beside lost heads could not be served

**Closed** by [roots that lie apart from the packs](../hashes-apart-from-packs.md). What follows is how it stood before.

**Found by** a model tester, by reading.

**How it showed.** With two heads in a row gone, and no voter's roots, reads of earlier packs failed. A restore from an older backup deleted a voter's roots.

**Cause.** A pack without its head counted as gone, though the head follows from its parts. And the roots lie in `index/`, which a restore replaced.

**Fix.** A node hashes such a pack's parts, and proves and serves by that. A model tester found that this hid a damaged head, which now raises its alarm all the same. A restore leaves the roots, and adds the backup's.

**Second fix.** Only voters were asked for roots, though a learner may hold the lost packs, or have pruned them. Now every node keeps the roots of what it prunes, and all are asked, as [executors-5](executors-5.md) describes.

**Still open.** No node that can be called has the sibling hash: all pruned those packs under an earlier release, or came after the loss. Nodes that only dial out are not asked, and a sibling is not summed up from halves that two nodes hold.
If the hash is nowhere, no proof into today's tree exists, since it would be a preimage of that tree's node. An earlier seal still proves the entries under an old certificate, which is how `tally audit` reads them. But no seal covers results, and every read of an entry promises its result.

**A third fix was built, and taken out** (b0d9a2a0 and c7f5ad6b). Where no node had the hashes that lead to today's tree, a node served an entry under the earlier certificate of its seal, and two voters gave its result by a replay of the archive.
That served most such entries on real processes. But no node could then tie them to its own log. A model tester had it serve another history's transfer as confirmed by two voters ([curators-1](curators-1.md)), and a model reviewer showed that two retired keys and the archive could forge one, against P4.
To refuse is better than that, so the nodes refuse again. `tally audit` still proves those packs, and says against what.
Even that fix left the packs that were sealed only together with the lost ones, at most 63, and the results between two losses.
The next attempt should keep the packs' roots in the replicated state, which was not tried.

**A fourth look** weighed that on paper, and built nothing. The expected failure has the sibling hash nowhere, and roots in the state cannot bring back one that is already gone.
They would help only packs pruned from now on, whose roots every pruning node and backup keeps already. They would also change the state and its snapshots, with no time left to test that.
The code is as it was. [curators-1](curators-1.md) now has a test, which any next attempt must pass.

**Test.** `TestANodeReadsPacksWhoseHeadsAreLostWithNoVotersRoots`, `TestARestoreKeepsTheRootsOfPacksThatTheBackupLacks`, and `TestALearnersRootsProveThePacksBesideTwoThatAreLost`, which was seen to fail with no learner asked.

**Cost.** A read of a lost pack lists its group, at most every 2 s. A learner keeps 84 bytes for each pack that it prunes.
