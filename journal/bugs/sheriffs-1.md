# sheriffs-1: `tally resume --notary` dropped the veto of the notaries that it replaced

**Found by** a model tester of the notaries' fixes.

**How it showed.** All voters went back to old disks, and their notaries' addresses were crossed. The operator named three new notaries, and the log forked, though the old ones had shown the command their certificates.

**Cause.** A voter that waits for its notary cannot be examined, so the disks were judged only after the appointments. That roll call asked the new notaries alone.

**Fix.** The operator's folder keeps the newest certificate that a notary has shown, before anything is appointed, and every later roll call counts it. A running voter keeps what its last notary showed, too.

**Test.** `TestNotariesThatAResumeReplacesStillVeto` in `internal/ops/operator`.

**Cost.** A file in the operator's folder. The new notaries are still appointed before the veto. If all voters then restart, a resume from another folder knows nothing of it.
