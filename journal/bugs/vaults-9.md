# vaults-9: no documented step founded a successor on pruned survivors once the archive was lost

Partly fixed: it takes a second fence.

**Found by** a model tester of the archive on S3 servers and in folders.

**How it showed.** `found` refused with every flag, and after `archive give-up`.

**Cause.** A source must have its snapshot's pack in the archive, though it holds that pack itself.

**Fix.** The refusal and the manual give the steps: run the fenced voter until it has saved its packs, and fence it again. Founding without them was not attempted.

**Test.** `vaults-9.py` in `internal/testing/knownbugs`, which is expected to fail.

**Cost.** None.
