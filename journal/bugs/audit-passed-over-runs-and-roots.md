# operators-1: audits and backups called a copy sound whose runs and roots were damaged or gone

- **Found by** a model tester, on real processes.
- **How it showed.** With a flipped bit in every run or every object of roots, or with none left, `tally audit` exited 0. `tally backup` left the damaged runs out in silence, and `--check` called the result sound.
- **Cause.** Each tool had its own list of what a copy holds, and new kinds were added only to the one that moves them. No tool read a snapshot's deltas either.
- **Fix.** The archive has one table of kinds, for the move and the audit, and folders have one for the backup, its check and the audit. Each kind has its check. Damage exits 6. What is missing or unknown exits 7.
  A backup does not load the state, so a voter notes in `runs-needed` which runs it must have. A backup that lacks some is finished all the same, and its manifest says so.
- **Not chosen.** Loading the snapshot for the list of runs would take a voter's memory a second time, on its own host.
- **Left.** `--check` cannot tell that an earlier release's backup lacks its first or last runs, since that does not say that it is a voter's.
- **Test.** `TestAuditsAndBackupsCoverRunsAndRoots`. Two older tests had demanded exit 0 of a voter's folder with damaged or deleted runs. One now waits for the repair, and the other demands exit 7.
