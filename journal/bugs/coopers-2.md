# coopers-2: no node could be restored beside voters of the last release

**Found by** a model tester of the fixes to what counts as a copy.

**How it showed.** In a rolling upgrade, `tally restore --overwrite` refused the first upgraded voter, though both others were whole and voted.

**Cause.** Since the fix of [drills-2](drills-2.md), a voter counts only once it has read its disk, which an earlier release cannot be asked to do.

**Fix.** Such a voter's word and root let the restore go on, but delete nothing: the old log is set aside.

**Test.** `TestALogThatVotersOnlySayTheyHoldIsSetAside` in `internal/ops/backup`, and `TestTheFirstUpgradedVoterIsRestoredAndKeepsItsOldLog` in `internal/ops/operator`.

**Cost.** Such a restore needs room for both logs, and the operator deletes the old one. `tally release` still needs upgraded voters, or the archive.
