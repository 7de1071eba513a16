# forks-7: a rehearsal ruined the true disks

**Found by** a model tester of forks and notaries.

**How it showed.** Copies of two stopped voters each ran alone in reach of their notaries. The true disks then counted as lost.

**Cause.** Every start synced a stamp, which moved the record.

**Fix.** A voter's syncs move its record only once it is proven or holds a permit. Until then its calls only confirm the record. A first fix put the first sync off until a peer was reached, which two copies defeated together.

**Tests.** `TestCopiesThatRunTogetherLeaveTheTrueDisksCurrent` in `internal/ops/operator`, and `TestADiskMovesItsRecordOnlyOnceAQuorumMayCountOnIt` in `internal/testing/sim`.

**Cost.** One more sync and call when a permit is taken or a key is listed.

**What is left** is inventory-9 and 51: copies of all three that reach their notaries start unattended and certify, so the originals really are out of date.
A record could refuse a new host without an operator's word. But a container with no host id is a new host after each reboot, so a plain power cut would then need an operator. That was not written.
A copy on its voter's own host is proven by the mark, and moves the record at once (marshals-3). To bind the mark to its folder was not tried.
