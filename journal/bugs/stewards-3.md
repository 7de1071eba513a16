# stewards-3: a successor refused a true backup or learner that ended among the entries from the archive

Fixed in two steps. The rest of this file describes the first. The second came once upgrades had to start only from 9981875a, which copies such blocks: the old era is now long under any rules, and both tests pass.

**Found by** a model tester of the operator's tools.

**How it showed.** `backup --check`, `restore` and `audit` called such a backup damaged, and `join` said that the learner was ahead.

**Cause.** The genesis ended the old era at the last certificate in a survivor's file, though the seal proved that it had certified more.

**Fix.** Under rules 3 the old era ends where the proved entries do, and the founding's certificates stand in for the old ones. Learners of earlier releases cannot copy such blocks, so
older clusters keep the short era. Their messages and the manual now say so. A genesis that gives attachments up has the long era under any rules, since no earlier release reads it.

**Why the rest stays.** The long era was tried under rules 1. The backup then passed, but a new learner of either earlier release dropped every voter as "another cluster's log", and never caught up.
That stops every learner that is not upgraded, to spare one an override. Accepting the old certificate inside the founding's era was not tried: the node would serve it, and those learners would refuse that block in the same way.

**Test.** `TestACopyThatEndsAmongTheArchivesEntriesIsInherited` in `internal/ops/successor`. `TestACopyThatEndsAmongTheArchivesEntriesIsInheritedBeforeTheSwitch` is expected to fail.

**Cost.** Those blocks hold up to 32 MiB, not 4. No new format.
