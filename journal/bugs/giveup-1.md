# giveup-1: no pack after a given-up range could be audited

**Found by** a model tester of the fixes to storage, the archive and restore.

**How it showed.** After `tally archive give-up`, `tally audit` of the archive ended at the gap with exit code 6, so later damage went unseen.

**Cause.** The audit took the loss for its first fault.

**Fix.** It passes over a given-up range, proves the trees after it from the next seal, and goes on without results, since it has no state there. The verdict is incomplete at best.
Two other effects of a give-up are right, and stay: a page of history that reaches the gap fails and never comes short, and a learner keeps a last copy that it may not save.

**Test.** `TestAnArchiveIsAuditedPastWhatWasGivenUp` in `internal/ops/audit`.

**Cost.** The report has one more field, `given_up`.
