# A read's last try hid why the nodes had refused

**Found by** a run of CI, in `TestAStatementProvesItsBalancesAndOverwritesNothingUnasked`.

- **How it showed.** `tally balance --before` a time that had not come exited 3 with "no answer" from three healthy nodes, and advice about voters that are down.
- **Cause.** `patiently` tries again until its time is up, and returned only the last try's error. If the deadline fell within a try, that was the deadline's.
- **Fix.** It then also returns the error of the try before.
- **Test.** `TestAReadThatRunsOutOfTimeAmidATrySaysWhyItWasRefusedBefore`, which failed without the fix.
