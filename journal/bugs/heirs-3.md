# heirs-3: a successor never started if its log was at a learner that cannot feed voters

Partly fixed: if such a learner is over 4 MiB ahead of every surviving voter, or none survives, `found` can only name the condition. The operator then needs `fence --from`, or a backup on a node that can be dialled.

**Found by** a model tester of the successor's fixes.

**How it showed.** The longest log was at a learner that could only dial out, or was thin by its flag alone. Every command succeeded, and the voters raised `inheritance_missing` for good.

**Cause.** `found` took the longest log as the source. Nothing in a stopped node's folder shows either condition.

**Fix.** Every learner's file has its last 4 MiB, or more with `--from`. If that goes back to a surviving voter's log, the voter is the source, and the rest is carried.
Otherwise `found` says what the learner must do, and the alarm names the ways out.

**Test.** `TestASuccessorStartsThoughTheLongestLogIsAtALearnerThatFeedsNoVoter`.

**Cost.** A full learner's file now holds commands and attachments.
