# paymasters-5: a late line of version 4 still hid a later batch's from `--repeats`

- **Found by** a model tester of the fixes to `tally bulk`.
- **Cause.** The sender looked for a waiver that a later run had cleared, or for an interruption that the counts did not show.
- **Fix.** For a batch of version 4 it reads the histories if that has run since, or if references may have let its lines pass.
- **Test.** `TestALateLineOfVersion4HidesNoPaymentAfterTheUpgrade`.
