# drills-1: the last copy of an attachment that a successor gave up was deleted

**Found by** a model tester of the operator's tools.

**How it showed.** A full learner joined a successor that was founded `--without-attachments`, and served the memo that the voters lacked. `release`, `restore --overwrite` and pruning each let it go.

**Cause.** Roots and packs are the same without those bytes.

**Fix.** `retention.CheckUnique` looks for each such attachment in the archive, or the backup, and the rule keeps the log otherwise. A thin backup no longer replaces attachments that a learner has from before it became thin, unless they have another copy.

**Test.** `TestALostAttachmentIsKeptUnlessTheArchiveHasIt` in `internal/retention`; `TestABackupWithoutALostAttachmentIsNoCopyOfIt` and `TestAThinBackupIsNoCopyOfAFullLog` in `internal/ops/backup`.

**Cost.** That node stops pruning, with an alarm. Other voters never count for such an attachment, and in such a cluster `tally replace` always keeps a dead voter's disk.
