# birth-1: one in 256 clusters of rules 5 passed for born under rules 6

**Found by** a model's review of rules 6, before any release had them.

**How it showed.** Two new voters logged rules 6 at entry 0 with no `tally upgrade finish`, and the third, of the last release, stopped with `build_too_old`.

**Cause.** The mark of rules 6 added a single byte to that of rules 5, where the nonce is random.

**Fix.** A [numbered mark](../the-birth-mark.md) that departs from the older ones after eight bytes.

**Test.** `TestNoTwoRandomBytesChangeTheRulesOfABirth` and `TestASuccessorKeepsTheRulesOfItsBirthWhateverItsRandomBytesSpell` in `verify`, and `TestNoReleaseStartsANewCluster` in `internal/testing/releases`.

**Cost.** None.
