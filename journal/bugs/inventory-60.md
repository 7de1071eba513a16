# inventory-60: a voter was ready while the others held last copies

**Found by** a model tester, by reading.

**How it showed.** A voter on another's pruned folder was ready while the archive was away, so a script could go on to wipe the next.

**Cause.** Readiness ignored where the log starts. Asking the archive at every start had been rejected, since its outage would take restarted voters out of every balancer.

**Fix.** A voter asks once for each log that it did not prune itself, and notes the answer under its name in `log/backed`. A snapshot or a restore removes that note.

**Test.** `TestAVoterOnAnotherVotersPrunedFolderIsNotReadyWhileTheArchiveIsAway` and `TestAVoterLooksOnceForWhatASnapshotHasSkipped`.

**Cost.** A pruned voter needs the archive to become ready after a wipe, a restore, and its first start on this release. It votes meanwhile.
