# third-3: a learner that was down when the archive was lost did not save its last copy

Partly fixed: it saves its copy, but serves nothing and does not catch up until the operator moves its folder away and reboots its host.

**Found by** a model tester of the fixes to storage, the archive and restore.

**How it showed.** The voters pruned past a stopped learner's end, and the archive was lost. The learner then had the only copy of seven packs, saved none, and its alarm advised a restore.

**Cause.** A learner hears of a loss only through the log, which this one could no longer get, and it looked at the archive only before a prune.

**Fix.** A full learner that can get no proof for a snapshot keeps the archive as a voter does, until its log grows. Its alarms say to keep the folder.

**Why the rest stays.** The entries between its end and the voters' start are gone, and their hashes with them. So nobody can prove that today's log continues the learner's,
and the same learner on another history would look alike. It could go on only by guessing that there was no fork. The word of `give-up` cannot stand in, since the archive is not trusted.

**Test.** `TestALearnerThatWasDownWhenTheArchiveWasLostSavesItsCopy` in `internal/testing/oldcluster`. The tester's script still fails, on the rest.

**Cost.** Such a learner compares its log with the archive while it waits. Not measured.
