# cousins-1: a passing read error stripped attachments from a sound archive

**Found by** a model tester of the successor's newest fixes.

**How it showed.** While S3 answered 500 for one part, `found --without-attachments` listed its attachments as lost, and a successor's voters replaced the pack's sound head with a thin one.

**Cause.** `Salvage` took a part that could not be read for an empty one.

**Fix.** Only a part that is missing or damaged counts as empty. For any other error `found` refuses, and the packer tries again later. The error names the part.

**Test.** `TestAPartThatCannotBeReadIsNotTakenForEmpty` in `internal/storage/archive`.

**Cost.** A part that stays unreadable keeps a successor from saving that pack, and so from pruning, if the pack has given-up attachments. The operator must then remove the part.
