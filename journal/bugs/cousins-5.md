# cousins-5: before `upgrade finish`, a follower was told to void certified entries that the successor has

**Found by** a model tester of the successor's newest fixes.

**How it showed.** `found` counted 4,096 certified entries, most from the archive. `statement --since 41` and `follow --from 41` exited 1, and said to void from index 33 on.

**Cause.** As stewards-3. Before rules 3 the old era ends at the last old certificate at hand, and `SharedWith` took that for the end of what is shared.
The genesis did not say where the certified entries end and one voter's votes begin.

**Fix.** The founding ends its era there, and gives the votes a second one. It marks the first by taking the random bytes of its id from its first key. `SharedWith` counts an era with that mark.
Earlier releases compare an era's id and nothing more: a learner and the command of each followed a successor with one such era, and with two.

**Test.** `TestAnIndexAmongTheArchivesEntriesIsResumedAtBeforeTheSwitch` and `TestAnIndexAmongTheVotesAfterTheArchivesEntriesIsRefused` in `internal/ops/successor`. Both were seen to fail without the fix.

**Cost.** At most one more era in a genesis.
