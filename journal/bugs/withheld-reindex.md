# A rebuild of the index cut the log at an attachment that was given up

**Found by** a model, by reading. A test on real processes then showed it.

**Cause.** Damage to such an attachment is mended by a thin entry beside the file. The record's checksum stays wrong, and a rebuild stopped there.

**Fix.** That repair now writes a bridge, as that of a lost file does, and a bridge accepts the thin entry. A repair by an earlier release has none, so that log is still cut, set aside and copied again.

**Test.** `TestARebuildOfTheIndexPassesADamagedAttachmentThatWasGivenUp` in `internal/ops/successor`.

**Cost.** One checkpoint and one bridge for each such repair.
