# scions-5: founding on a voter's old log dropped the archive in silence

**Found by** a model tester of the successor and restore.

**How it showed.** As [stewards-2](stewards-2.md), with a voter's backup, or a voter that had been down. `found` mentioned no archive, and inherited 6,018 of over 24,000 sealed entries.

**Cause.** Any file from a voter's folder passed for word that there was no archive.

**Fix.** A voter counts for no more than a learner. If no survivor knows a place, `found` refuses logs from before the switch until it has `--archive` or `--without-archive`.
For later logs, which would name an archive that existed by their end, it goes on and says that it read none.

**Test.** `TestNoSurvivorCanSayThatThereIsNoArchive` in `internal/ops/successor`.

**Cost.** One more flag to found a successor of a cluster under rules 1 that has no archive.
