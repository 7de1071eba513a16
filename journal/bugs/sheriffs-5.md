# sheriffs-5: after one start on an old copy, voters refused their true folders

**Found by** a model tester of the notaries' fixes.

**How it showed.** Two voters started with the wrong volume mounted, which held old copies. Once it was unmounted they refused to start, and asked for that volume.

**Cause.** A voter noted its volume as soon as the folder held the key that the folder's own log listed, as any old copy does.

**Fix.** It notes another volume only once it is proven there.

**Test.** `TestAStartOnAnOldCopyLeavesTheNoteOfTheTrueVolume` in `internal/ops/operator`.

**Cost.** A new volume is noted a few seconds later.
