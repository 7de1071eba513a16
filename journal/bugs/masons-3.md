# masons-3: a survivor's damage still kept entries from a successor, in three ways

**Found by** a model tester that tried the fixes made since e0dc65d7, on real processes.

**How it showed.** On a short log the successor never started. With damage after the last checkpoint, `found` exited 0 without a later payment that the survivor had signed. And it refused though the archive had the entry.

**Cause.** A voter that cannot load its state has no roster, so it asked no learner for the entry. `fence` cuts a log at recent damage, and `found` only warned of that. And `fence` read the log with no archive attached.

**Fix.** Repairs also ask the learners that have called the voter. A fence file has the size that the node's mark shows, and `found` demands `--give-up` for less. `fence` mends from the archive. A fourth way showed in a test under load: a pruned learner with a later certificate of equal size was preferred to a whole voter.

**Second fix.** That left the sound entries and votes past recent damage in `set-aside/`. Now `fence` reads such folders on past the damage, by the records' checksums, and puts their blocks and journal in its file. `found` joins them to the other survivors' entries, and the certificates prove the result. A block whose own record is gone is rebuilt from the votes. The last votes are replayed by the voter's own code, with the ids that bear on them. What stays out is owed, mark or no mark.

Mending the voter's log in `fence` was not possible, since the other survivors are stopped then.

A model tester then found that a journal was passed over if its only late vote was the damaged one: see [executors-1](executors-1.md).

**Third fix.** Damage that took a voter's last votes whole, with their batches, left nothing to count once a reboot had taken the mark, so `found` only warned. But the store knows that it has lost synced bytes.
A voter's file now says so, unless what was set aside holds the whole end of its journal. If no surviving voter has all its votes, `found` demands `--give-up` for the next index, and says that any number may follow.
A log that was cut short at the border of two records passed for whole in the same way, and no longer does.

**Test.** `TestASurvivorThatMustReplayItsDamageMendsItFromAnother`, `TestFoundDropsNothingUnaskedThatASurvivorHasServed` and `TestFenceMendsAnEntryFromTheArchive` fail without the fixes. `TestAPrunedVoterFoundsASuccessorOnceALostArchiveIsGivenUp` failed in 14 of 20 runs for the fourth. For the second fix, see `remains_test.go` in `internal/ops/successor`, which also damages one log in 100 places in turn. `TestVotesThatDamageTookWholeAreNotDroppedUnasked` and `TestABatchThatEndsATruncatedLogIsInherited` were seen to fail without the third.

**Cost.** A fence file grows by up to 5.6 MB of ids, and by what was set aside past the log's end. `found` also asks when the damage took nothing of worth, since it cannot tell.

**A fault of the third fix.** It asked for `--give-up` when the damage lay in an old checkpoint's votes, and what was set aside ended whole, exactly where the log does. CI showed that in `TestWhereverRecentDamageLiesNothingIsDroppedUnasked`. `TestDamageToTheVotesOfAnOldCheckpointNeedsNoGiveUp` was seen to fail without the mend.
