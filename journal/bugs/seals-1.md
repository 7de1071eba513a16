# seals-1: a node that started on a disk whose syncs hang passed `/livez`

**Found by** a model tester of the fixes to credentials and to hung disks.

**How it showed.** After 50 s a voter and a learner both said "alive".

**Cause.** [ledgerbook-1](ledgerbook-1.md)'s watch began only once the store was open.

**Fix.** It begins before that, and times the syncs of the start.

**Test.** `TestASyncThatHangsAtTheStartRaisesTheAlarm` in `internal/storage/store`.

**Cost.** None.
