# reports-6: a successor founded on a pruned backup never started

**Found by** a model tester of failures that operators of similar systems have met.

**How it showed.** The survivor deleted the only snapshot that it could lend.

**Cause.** Snapshots were sorted out while the state loaded, before the store knew of the logged archive.

**Fix.** A `.covered` note shows that there is an archive, so the snapshots are kept as if it were known. `successor found` also notes the archive for the new voters, since they [must find it](network-1.md) to start from a learner, and the snapshot may be older than the logged place.

**Test.** `TestTheLentSnapshotOutlastsAStartThatDoesNotKnowTheArchiveYet` in `internal/replica`.

**Cost.** None.
