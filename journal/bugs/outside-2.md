# outside-2: a successor dropped certified entries that the archive or a thin learner held

**Found by** a model tester that checked clients' records from outside.

**How it showed.** One voter was down while the others saved and archived 20,000 payments. The successor inherited 21 entries, and said nothing of the archive. Payments that a thin learner held whole were dropped too.

**Cause.** `found` chose only among full nodes' logs.

**Fix.** `found` goes on from the longest full log with the archive's sealed entries, and then with thin learners', whose attachments a voter's journal may supply. They are carried as in [consensus-1](consensus-1.md).
They keep the old certificates up to the last that a survivor holds or that changes the membership, so a thin learner joins with no override. The archive has no ordering states, so a block of an ancestor may now lack one.
Whatever is known to exist and cannot be had makes `found` refuse, until `--give-up` names the range.

An entry whose attachment only the lost voters had still ends the inherited log. Keeping it would put thin entries into full nodes and the archive, or change its leaf, and a resend would then clash.

**Tests.** `TestASuccessorKeepsWhatOnlyTheArchiveHolds`, `TestASuccessorKeepsAThinLearnersEntries`.

**Cost.** `found` needs the archive if that is ahead, or if no survivor could read it. If entries carried from the archive change the membership, learners of earlier releases cannot copy those blocks.
