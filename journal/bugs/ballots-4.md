# ballots-4: a permit that ended nothing made `tally resume` refuse a true word

**Found by** a model tester, who tested the voters' defence against memory snapshots, and `tally resume`.

**How it showed.** As ledgerbook-5, but the voters restarted after the second permit. The third `resume` called both learners stale.

**Cause.** Each permit overwrote the time against which the disks' end was compared.

**Fix.** `outage.json` also keeps where the log had stopped again, and disks that still end there are judged as before.

**Test.** `TestAPermitThatEndsNothingLeavesWitnessesMeasuredAsBefore` in `internal/ops/operator`, for the rule.

**Cost.** One more field in that file.
