# crypts-8: the audit read nothing that was saved again inside a given-up range

**Found by** a model tester of the changes to storage and the archive.

**How it showed.** A stranded learner that had pruned saved its packs, and the audit reported them all as given up.

**Cause.** The audit jumped from the first missing pack to the end of the range.

**Fix.** It goes on at the first pack inside the range that is there and that a seal proves. A stranded learner may still prune, but only what it has just compared, which the audit now reads.

**Test.** `TestAnAuditReadsWhatWasSavedAgainInsideAGivenUpRange` in `internal/ops/audit`.

**Cost.** A listing for each such pack.

The tester's script looks only at the first gap, which is now the part that the learner had pruned. A copy that wants no gap to overlap the learner's packs was run instead.
