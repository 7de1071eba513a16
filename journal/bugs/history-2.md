# history-2: a voter whose whole folder was restored waited for a notary that was gone

**Found by** a model tester of clients' histories.

**How it showed.** The restored `node.json` named a revoked notary, and the voter called that although the log listed another.

**Cause.** As in [review-3](review-3.md).

**Fix.** As there. The variant `setting` changes the notary by an edit alone, and no longer applies.

**Test.** `TestTheSettingsNameOnlyTheFirstNotary` in `internal/notary/appointment`.

**Cost.** As there.
