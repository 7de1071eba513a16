# almsmen-3: an older flipped bit hid a truncation from `found`

**Found by** a model tester of the third fix of [masons-3](masons-3.md), on real processes.

**How it showed.** The only survivor's log was cut at the border of two records, and had a flipped bit before that. `found` exited 0 without a signed payment.

**Cause.** What was set aside ended with a sound record, and the bit explained why it was there. Only the head had known the true length, and the cut had replaced that.

**Fix.** The store marks a folder that it sets aside with the file `short`, if its files end before the last sync, or the head is lost. The journal of such a folder never counts as whole.

**Test.** `TestALogThatIsCutShortBehindOlderDamageIsNotTakenForWhole` in `internal/ops/successor` was seen to fail without the fix.

**Cost.** None. A folder that an earlier release set aside has no mark, so there the two faults together still go unseen.
