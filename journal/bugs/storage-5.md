# storage-5: a backup with void entries passed under a successor's genesis

**Found by** a model tester of storage, the archive, backup and audit.

**How it showed.** An ancestor's backup that ran past the inherited log was called sound.

**Cause.** It was verified under its own genesis.

**Fix.** It is verified under the genesis given, and refused if it runs past what is inherited.

**Test.** `TestASuccessorsGenesisAcceptsJustTheCopiesThatItInherits` in `internal/ops/audit`.

**Cost.** None.
