# forks-12: a restored voter waited for a notary that an edit had replaced

**Found by** a model tester of forks and notaries.

**How it showed.** A voter's whole disk went back to before an edit of `notary`, and it waited for the dead one.

**Cause.** As in [review-3](review-3.md).

**Fix.** As there. The script's first form changes the notary by an edit alone, which no longer does so. Its variant `both`, which also runs `tally notary replace`, was rerun instead.

**Test.** `TestTheSettingsNameOnlyTheFirstNotary` in `internal/notary/appointment`.

**Cost.** As there.
