# storage-10: a successor's resume called a true seal of its ancestor tampered with

**Found by** a model tester of storage and the archive.

**How it showed.** The first `tally resume` of a successor refused: a seal "is damaged or tampered with: size 27831 lies outside epoch 2".

**Cause.** A seal carries its writer's newest certificate, which may lie past the inherited log although its prefix does not.

**Fix.** `Newest` and `Seals` pass over a seal whose certificate an ancestor validly signed past what was inherited (`History.Abandoned`). Any other bad seal is still damage.

**Tests.** `TestASuccessorPassesOverTheSealsOfWhatItAbandoned`, `TestASuccessorKeepsWhatOnlyTheArchiveHolds`.

**Cost.** An audit covers the last inherited packs only once the successor has sealed one of its own.
