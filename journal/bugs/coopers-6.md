# coopers-6: vanished seals went unnoticed after a snapshot

**Found by** a model tester of the fixes to what counts as a copy.

**How it showed.** Each voter in turn was wiped and came back from a snapshot. The archive's seals were then deleted, and none was written again while the log was idle.

**Cause.** A voter looked for the seal of only what it had saved itself.

**Fix.** It also looks for that of the pack in which its log starts.

**Test.** `TestAVoterThatHasSavedNothingSinceItsSnapshotSavesVanishedSealsAgain` in `internal/retention`.

**Cost.** A few requests more in each check, until the voter saves a pack.
