# crypts-6: the audit stopped before a given-up range that did not start at a seal

**Found by** a model tester of the changes to storage and the archive.

**How it showed.** It named an intact pack as the first bad index, and checked nothing later.

**Cause.** That pack's seal and proof went with the lost heads, and the audit passed over only faults inside a given-up range.

**Fix.** If an object is missing, and all are there from the fault up to a given-up range, the audit passes over both, and says so. Heads of the range that are damaged and not gone still end it: move them away.

**Test.** `TestAnAuditPassesOverPacksWhoseProofsWereGivenUp` in `internal/ops/audit`.

**Cost.** The packs between the last seal and the range are listed as not checked.
