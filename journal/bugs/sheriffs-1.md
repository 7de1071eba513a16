# sheriffs-1: `tally resume --notary` dropped the veto of the notaries that it replaced

**Found by** a model tester of the notaries' fixes.

**How it showed.** All voters went back to old disks, and their notaries' addresses were crossed. The operator named three new notaries, and the log forked, though the old ones had shown the command their certificates.

**Cause.** A voter that waits for its notary cannot be examined, so the disks were judged only after the appointments. That roll call asked the new notaries alone.

**Fix.** The disks are [judged before any appointment](sheriffs-6.md), so the refused command replaces no notary. Each voter keeps on its disk what a notary has shown it beyond its log, and the operator's folder keeps that too.

**Test.** `TestNotariesThatAResumeReplacesStillVeto` in `internal/ops/operator`.

**Cost.** A file in the operator's folder, and one in each voter's.
