# tylers-1: `tally notary replace` forked the log on a mark that had gone back

**Found by** a model tester of the fixes of drills-4 and forks-13. No release had it.

**How it showed.** While a was away, b and c saved a payment. Then b went back with its memory and lost its notary, and c was restored with its own. The command started a second history, where a resume is vetoed.

**Cause.** The first fix of [forks-13](forks-13.md) trusted b's mark. A second demanded that a had heard b with no silence of 2 s, and a shorter one still forked the log.

**Fix.** A mark without its notary counts for nothing in an unattended start. The proof now comes from the other two voters, which must both be **assured**: proven, or vouched for by a notary whose process has run ever since it recorded a write of the proven voter.
A notary keeps that only in memory, so no copy of its folder has it. Two current disks meet every quorum, whatever the third has forgotten. No timer has a part in it.

**Test.** `TestAMarkThatWentBackInAShortSilenceStartsNoSecondHistory` in `internal/testing/sim`, which was the expected failure, and was seen to fork before and to pass now. Beside it are `TestTwoAssuredVotersStartTheLogWhateverTheThirdHasLost` and `TestOnlyAProvenVotersWriteMakesItsNotaryUnbroken`.

**Cost.** If the rebooted voter's notary has restarted too, a lost notary takes `tally resume --notary`, as in the fifth release. One byte in each request.

**What it rests on.** An assured voter is trusted as far as a proven one, and fails as one does: if its notary goes back with its memory to the same write as the voter, or if two notaries that `tally resume --notary` called lost for good have run on unrevoked, out of the voters' reach.
With the voters' memory, either already forked the log. With only their disks, the third voter must now have lost data too, and no witness may object.
