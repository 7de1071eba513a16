# tylers-1: `tally notary replace` forked the log on a mark that had gone back

**Found by** a model tester of the fixes of drills-4 and forks-13. No release had it.

**How it showed.** While a was away, b and c saved a payment. Then b went back with its memory and lost its notary, and c was restored with its own. The command started a second history, where a resume is vetoed.

**Cause.** The first fix of [forks-13](forks-13.md) trusted a mark alone. Its claim that no rule could tell the two cases apart was wrong, as the tester showed: the third voter knows whether it was away.

**Fix.** A mark counts only beside a proven voter that has heard it with no silence of 2 s, since its count last rose twice. That rise needs its notary.

**Test.** `TestAVoterWhoseNotaryIsLostStartsTheLogOnlyOnItsMark` in `internal/testing/sim`, and `TestALostNotaryAndAnotherVotersPowerCut` in `internal/ops/operator`.

**Cost.** After such a silence, or a restart of the third voter, a lost notary and a reboot still take `tally resume --notary`.
