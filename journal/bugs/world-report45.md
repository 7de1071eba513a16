# world-report45: voters that had started on an empty volume refused their own folders

**Found by** a model tester of outside programs and hosts.

**How it showed.** Two voters started once on a wrong, empty volume. With their own folders back they refused to start.

**Cause.** A voter noted its volume at every start, whatever that held.

**Fix.** It notes a volume only once the folder holds a listed key.

**Test.** `TestAStartOnAnEmptyFolderLeavesTheNoteOfTheTrueVolume` in `internal/ops/operator`.

**Cost.** A candidate's volume is noted only once it has its seat.
