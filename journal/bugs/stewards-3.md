# stewards-3: a successor refused a true backup or learner that ended among the entries from the archive

Partly fixed: before `tally upgrade finish` it still does. No data is lost: the learner overrides, and copies the log again.

**Found by** a model tester of the operator's tools.

**How it showed.** `backup --check`, `restore` and `audit` called such a backup damaged, and `join` said that the learner was ahead.

**Cause.** The genesis ended the old era at the last certificate in a survivor's file, though the seal proved that it had certified more.

**Fix.** Under rules 3 the old era ends where the proved entries do, and the founding's certificates stand in for the old ones. Learners of earlier releases cannot copy such blocks, so
older clusters keep the short era. Their messages and the manual now say so.

**Test.** `TestACopyThatEndsAmongTheArchivesEntriesIsInherited` in `internal/ops/successor`.

**Cost.** Those blocks hold up to 32 MiB, not 4. No new format.
