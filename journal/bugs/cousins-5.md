# cousins-5: before `upgrade finish`, a follower is told to void certified entries that the successor has

Open: the refusal is too wide. A follower that voids as it is told reads those entries again, and loses nothing.

**Found by** a model tester of the successor's newest fixes.

**How it showed.** `found` counted 4,096 certified entries, most from the archive. `statement --since 41` and `follow --from 41` exited 1, and said to void from index 33 on.

**Cause.** As stewards-3. Before rules 3 the old era ends at the last old certificate at hand, and `SharedWith` takes that for the end of what is shared.

**Fix.** None was tried. The genesis does not say where the certified entries end and one voter's votes begin, so a client that took every inherited index could resume past an entry that differs. Recording that needs a genesis which earlier releases cannot read.

**Test.** `TestAnIndexAmongTheArchivesEntriesIsResumedAtBeforeTheSwitch` in `internal/ops/successor` is expected to fail.

**Cost.** None.
