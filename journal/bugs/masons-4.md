# masons-4: after a rotation and a power cut no node started

**Found by** a model tester of the fixes to storage.

**How it showed.** Renewed files were copied with no sync, as scp does, onto XFS. After a power cut `credential.pem` was the old one, whose CA the kept trust had retired.

**Cause.** A running node took new credential files without syncing them. See [world-3](world-3.md).

**Fix.** It syncs them first.

**Test.** `TestCredentialFilesAreDurableBeforeARunningNodeTakesThem` in `internal/node`. It skips where the kernel does not show dirty pages.

**Cost.** A few syncs whenever one of the files changes.
