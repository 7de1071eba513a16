# listings-1: a list of accounts read rows without their check

- **Found by** a model that reviewed the merge of the set-aside work. No release has it.
- **How it showed.** By reading. A bit that flipped in an idle row would be listed, or would put an account into another owner's list for as long as the node ran.
- **Cause.** Listings, the index of owners and a tail's assets were written before the fix of [assessors-1](assessors-1.md).
- **Fix.** They read through `CheckedRows`, which hashes each group of four rows once. A plain list by `numbers` also finds the row that shows each absence.
- **Test.** `TestRowsThatAreReadInBulkAreCheckedAgainstTheirHashes` in `internal/state`. No test flips a bit in a running node.
