# forks-11: an old node.json outranked the newest notary

**Found by** a model tester of forks and notaries.

**How it showed.** As [review-3](review-3.md).

**Cause.** As there.

**Fix.** As there.

**Test.** `TestTheSettingsNameOnlyTheFirstNotary` in `internal/notary/appointment`.

**Cost.** As there.
