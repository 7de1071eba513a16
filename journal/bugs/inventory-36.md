# inventory-36: intact packs beside lost heads could not be served

**Found by** a model tester, by reading.

**How it showed.** With two heads in a row gone, and no voter's roots, reads of earlier packs failed. A restore from an older backup deleted a voter's roots.

**Cause.** A pack without its head counted as gone, though the head follows from its parts. And the roots lie in `index/`, which a restore replaced.

**Fix.** A node hashes such a pack's parts, and proves and serves by that. A model tester found that this hid a damaged head, which now raises its alarm all the same. A restore leaves the roots, and adds the backup's.

**Second fix.** Only voters were asked for roots, though a learner may hold the lost packs, or have pruned them. Now every node keeps the roots of what it prunes, and all are asked, as [executors-5](executors-5.md) describes.

**Third fix.** A model reviewer showed that a node need not reach today's tree at all. If no node has the sibling hash, no proof into that tree exists, but a seal still proves the entries under its own certificate.
`GetEntry` with `severed` now answers so, and `Reader.Entry` asks for that after `ErrPruned`. The answer states the node's one verified index, as any other does. An earlier client never asks, and gets `out_of_range` as before.

- The path is put together from the seal's consistency proof and the heads, so the seal's own head may be lost.
- A seal counts only where today's tree has no root of that pack, or has the same leaf. So it overrules nothing that the node knows.
- Retired keys could still sign (R8). Under such a certificate the client takes the entry only from two voters, which take it from no other node.
- No seal covers results. A node replays the sealed packs from the genesis, and keeps the two trees that this proves. The client takes a result from two voters.

**Still open, and perhaps a limit.** Nobody has yet tried to refute either argument.

- Packs that were sealed only together with the lost ones, at most 63 before each loss. Every signature over them is over a tree that needs the lost hash, and that hash is a preimage. So a pack that a forger made looks the same.
  The first test of this bug is such a case, and `tally audit` cannot prove it either. A seal for each pack would narrow this in new archives, and was not built: their roots lie in two heads, three voters and their backups already, and any number of copies can be lost.
- The results of severed entries that follow an earlier loss. They depend on the lost commands, and the hashes that committed to them are gone. The logged state hashes do not help, since each also covers the machine's hash, which the archive lacks.

Tails, histories and look-ups by id do not pass severed entries. Nodes that only dial out are not asked for roots, and a sibling is not summed up from halves that two nodes hold.

**Test.** `TestANodeReadsPacksWhoseHeadsAreLostWithNoVotersRoots`, `TestARestoreKeepsTheRootsOfPacksThatTheBackupLacks`, and `TestALearnersRootsProveThePacksBesideTwoThatAreLost`, which was seen to fail with no learner asked.
For the third fix, `TestEntriesThatOnlyAnEarlierCertificateProvesAreServed` runs real processes, and was seen to fail without it. `TestTwoLostPacksInARowHideNoOtherWithoutAVotersRoots` now has a seal before the gap, in five layouts.
`TestASealCountsOnlyWhereANodeHasNoRoots`, `TestAReplayCountsOnlyForTheSameEntries` and `TestAnEntryUnderAnEarlierCertificateIsCheckedAndHasNoResult` guard the proofs.
The first test's layout is the expected failure `TestPacksAreServedThatWereSealedOnlyTogetherWithTwoThatAreLost`.

**Cost.** A read of a lost pack lists its group, at most every 2 s. A learner keeps 84 bytes for each pack that it prunes.
Three new fields in `GetEntry`. A read of a pruned entry that fails is tried once more. A severed one lists two groups of seals.
A replay takes a core and a second state on each node that is asked, voters too, and any client that owns a severed command can start it. The next waits ten times as long as it took. Its time and memory were not measured.
Whoever has two retired keys and can write to the archive can forge a severed entry, where before nothing was served.
