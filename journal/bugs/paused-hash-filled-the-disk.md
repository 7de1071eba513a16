# A learner that caught up filled its disk for good

**Found by** a model tester at 02f908de, as relapse-1 and relapse-2. It is [strain-5](strain-5.md) again.

- **How it showed.** A learner with `retain` and a small disk came back from an outage, and stopped under `disk_full` and `snapshot_failed`. A restart did not help.
- **Cause.** A learner that was over 10 s behind hashed its state only every 2.5 to 8 s, to save processor time. Only a hash brings a snapshot, and only a snapshot lets retention go on, so the log took the snapshot's room meanwhile.
- **What failed.** The first fix was the tester's: a learner that prunes does not put off its hash. On starved cores the script still showed the bug, with no snapshot in 46,000 entries. Nothing held the log back between a checkpoint and the writing of its snapshot, so the pause had only widened an older race.
- **Fix.** A voter or learner that prunes, is behind and has under 2 GiB free hashes every checkpoint. Its log waits for each hash and for the writing of each snapshot. So it takes its snapshots where a current node would, however slow it is.
- **Cost.** Such a node catches up more slowly, by one hash and up to 50 ms for each second of log. That was not measured. A node with room is unchanged.
- **Test.** `TestALearnerThatCatchesUpOnAShortDiskDoesNotOutrunItsSnapshots`, which had no snapshot at all without the fix.
