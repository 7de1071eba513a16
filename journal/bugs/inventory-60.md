# inventory-60: a voter was ready while the others held last copies

**Found by** a model tester, by reading.

**How it showed.** A voter on another's pruned folder was ready while the archive was away, so a script could go on to wipe the next.

**Cause.** Readiness ignored where the log starts. Asking the archive at every start had been rejected, since its outage would take restarted voters out of every balancer.

**Fix.** A voter asks once for each log that it did not prune itself, and notes the answer under its name in `log/backed`. A snapshot or a restore removes that note.

**Second fix.** A give-up alone still made it ready, though another voter held such a pack and had yet to save it again ([cellars-8](cellars-8.md)). It now asks both others whether they hold a whole pack that the archive lacks, in their logs or set aside, under any rules.
One that is silent is waited for, and one of an earlier release is not. `TestAWipedVoterIsNotReadyWhileAnotherHoldsAGivenUpPack` was seen to fail without that.

**Test.** `TestAVoterOnAnotherVotersPrunedFolderIsNotReadyWhileTheArchiveIsAway` and `TestAVoterLooksOnceForWhatASnapshotHasSkipped`.

**Cost.** A pruned voter needs the archive to become ready after a wipe, a restore, and its first start on this release. It votes meanwhile. After a give-up it also needs an answer from both other voters.
