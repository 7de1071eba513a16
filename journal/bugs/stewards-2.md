# stewards-2: founding on a backup from before the switch dropped the archive in silence

**Found by** a model tester of the operator's tools.

**How it showed.** All disks were lost, and the successor was founded on a learner's backup from rules 1. `found` mentioned no archive, and sealed, receipted payments were void.

**Cause.** Rules 1 log no place, and no sighting of an archive passed for an archive with nothing to add.

**Fix.** With no known place and only such logs, `found` refuses until it has `--archive` or `--without-archive`. A later log says that there was no archive when it ended,
which is usual and may be out of date. `found` then goes on, and says that it read none.

**Test.** `TestNoSurvivorCanSayThatThereIsNoArchive` in `internal/ops/successor`.

**Cost.** One more flag for such a founding.
