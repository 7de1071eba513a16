# network-5: one learner could fill any voter's memory

**Found by** a model tester of the voters' links and the learners' feed.

**How it showed.** 200 links of one name, each a byte short of a 9 MiB frame, took a voter with 512 MiB to 1,851 MiB.

**Cause.** A frame got whatever memory its header named, with no charge and no deadline.

**Fix.** In both feed protocols a caller's frame of over 4 KiB is charged first, is skipped if it does not fit, and has a deadline. A name keeps 32 links, and has four single entries read at a time. A parent may have one range of over 24 MiB in a learner's memory. That one may still reach 280 MiB, since a true block may be as large.

**Test.** `TestACallerPaysForAFrameBeforeItGetsMemory`, `TestANameKeepsFewLinks` and `TestAParentMayHaveOneLongRangeInMemory` in `internal/feed/mesh`; `TestANameHasFewSingleEntriesReadAtOnce` in `internal/feed`.

**Cost.** No new message. A large census is dropped while the node's budget is full, and a second very large block from one parent is fetched again.
