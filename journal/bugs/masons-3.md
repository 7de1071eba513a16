# masons-3: a survivor's damage still kept entries from a successor, in three ways

**Found by** a model tester that tried this round's fixes, on real processes.

**How it showed.** On a short log the successor never started. With damage after the last checkpoint, `found` exited 0 without a later payment that the survivor had signed. And it refused though the archive had the entry.

**Cause.** A voter that cannot load its state has no roster, so it asked no learner for the entry. `fence` cuts a log at recent damage, and `found` only warned of that. And `fence` read the log with no archive attached.

**Fix.** Repairs also ask the learners that have called the voter. A fence file has the size that the node's mark shows, and `found` demands `--give-up` for less. `fence` mends from the archive. A fourth way showed in a test under load: a pruned learner with a later certificate of equal size was preferred to a whole voter.

**Still open.** The sound entries past recent damage stay in `set-aside/`, and no tool carries them into a successor. After a reboot has taken the mark, `found` only warns of them.

**Test.** `TestASurvivorThatMustReplayItsDamageMendsItFromAnother`, `TestFoundDropsNothingUnaskedThatASurvivorHasServed` and `TestFenceMendsAnEntryFromTheArchive` fail without the fixes. `TestAPrunedVoterFoundsASuccessorOnceALostArchiveIsGivenUp` failed in 14 of 20 runs for the fourth.

**Cost.** None.
