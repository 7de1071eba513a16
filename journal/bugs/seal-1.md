# seal-1: one damaged object made `found` give up the whole archive

**Found by** a model tester of the archive, as a lead from reading. A model fixer reproduced it, and found the same with a damaged part.

**How it showed.** If the newest seal, its head, or a part past the survivors' logs was damaged, `found` offered only `--without-archive`. That dropped all the sound, receipted entries before the damage too,
and with a damaged seal it named no range.

**Cause.** `found` took the archive up to its newest seal, or not at all.

**Fix.** It goes back to the newest sound seal, and reads up to the first damaged entry. It refuses until `--give-up` names the rest, and thin learners or votes may go on from there.
`tally resume` still refuses a damaged newest seal, which might hide a later entry, but now says that moving it away lets the earlier ones count.

**Test.** `TestDamageInTheArchiveCostsOnlyWhatFollowsIt` in `internal/ops/successor`.

**Cost.** `found` reads the entries that it carries from the archive twice. Not measured.
