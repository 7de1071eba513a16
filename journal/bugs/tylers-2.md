# tylers-2: a change of notary could not be taken back

**Found by** a model tester of the fixes of drills-4 and forks-13. No release had it.

**How it showed.** The next notary failed at its first write. Naming the old one again timed out, and status stayed unwell.

**Cause.** The command took the notary in use for the appointed one.

**Fix.** It appoints that one again.

**Test.** `TestAChangeThatCannotBeginIsNotLoggedAndIsTakenBack` in `internal/ops/operator`.

**Cost.** None.
