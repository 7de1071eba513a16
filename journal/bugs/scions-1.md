# scions-1: `found --without-attachments` gave up attachments that the archive had

**Found by** a model tester of the successor and restore.

**How it showed.** With a thin learner ahead and one bit flipped in the archive, every later attachment was listed as lost. The new voters then replaced the sound heads with thin ones.
The same befell an archive that was away during the founding.

**Cause.** `found` looked for attachments only in the survivors' files, and the packer wrote every listed entry thin.

**Fix.** A thin entry's leaf proves its attachment, so `archive.Salvage` searches a pack's parts with no head or seal. `found` uses it, and with the flag refuses an archive that it cannot read.
The packer uses it too, so it writes a sound pack again byte for byte, and a damaged one with all that is left. cousins-1 and cousins-6 mend two faults of this search.
After a founding with `--without-archive` the genesis still lists them, so a node that holds the thin entry gives only the hash. The tester's script for that case asked such a node. It was rerun against a pruned voter.

**Test.** `TestOnlyAttachmentsThatTheArchiveLacksAreGivenUp` in `internal/ops/successor`, and `TestAnArchiveKeepsAttachmentsThatASuccessorGaveUp` in `internal/storage/archive`.

**Cost.** Saving or comparing a pack with such entries lists its folder and reads its parts. Not measured.

**The same mistake elsewhere.** The tester read that a learner which was once full has only its last entries in its file, so attachments in its log could be given up.
Its file now says where it has any, and `found` asks for `--from`. `TestAnAttachmentThatAFencedLearnerHasIsNotGivenUp` shows that.
