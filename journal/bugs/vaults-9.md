# vaults-9: no documented step founded a successor on pruned survivors once the archive was lost

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** `found` refused with every flag, and after `archive give-up`.

**Cause.** A source had to have its snapshot's pack in the archive, though it held that pack itself.

**Fix.** A voter is a source if all that it has pruned was given up. It saves the rest once it runs, and then lends its snapshot. A learner does not save unasked, so it is still refused.

**Test.** `TestAPrunedVoterFoundsASuccessorOnceALostArchiveIsGivenUp` in `internal/ops/successor`. The tester's script passes.

**Cost.** None.
