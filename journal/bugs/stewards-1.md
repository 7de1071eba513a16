# stewards-1: after two voters went back a release, a learner pruned the last good copy

**Found by** a model tester of the operator's tools.

**How it showed.** Before `upgrade finish`, two voters went back. All pruned a payment, its object changed, and a learner dropped it unread.

**Cause.** The logged starts of those voters stood for ever, since the earlier release never moves them, and the learner took them for current.

**Fix.** Learners go by logged starts only under rules 3, from which no voter can go back.

**Test.** `TestNoWordSparesAComparisonWhileVotersCanGoBackARelease` in `internal/node/archivist`.

**Cost.** Until `tally upgrade finish`, each full learner that prunes fetches all that it drops. Not measured.
