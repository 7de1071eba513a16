# bailiffs-3: `tally upgrade finish --notary` installed old notaries

**Found by** a model tester of the fixes to starts and resumes.

**How it showed.** It exited 0 with three notaries of the fifth release, which give no veto.

**Cause.** Only notaries that were already installed were asked for their builds.

**Fix.** No command appoints such a notary under rules 5, or on the way to them.

**Test.** `TestAnUpgradeIsNotFinishedBesideANotaryThatGivesNoVeto` in `internal/testing/releases`.

**Cost.** None.
